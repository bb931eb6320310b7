package health

// Backup is the state of the backup, as package restore finds it.
type Backup struct {
	// State is off, ok, behind, unknown, failing or conflict.
	State string `json:"state"`
	// Lag is in seconds. Behind counts databases.
	Lag    float64 `json:"lag"`
	Behind int     `json:"behind"`
	Gaps   int     `json:"gaps"`
	Bytes  int64   `json:"bytes"`
	// Problems become the details of a [Finding].
	Problems []string `json:"-"`
}

// BackupAdvice says what to do about a backup in some state.
func BackupAdvice(state string) string {
	return map[string]string{
		"behind":  "Check the store, and the network to it. The backup catches up by itself.",
		"unknown": "A database is saved by its leader, so bring back the nodes that are missing.",
		"failing": "Mend what the store refuses. What it has lost is saved again, and shown for a day. " +
			"If the key is gone, `flotilla backup start` begins a new archive.",
		"conflict": "The cluster was cloned or rolled back, and has stopped saving. `flotilla backup start` " +
			"begins a new archive, and leaves the old one as it is.",
	}[state]
}

func backup(state, what string) check {
	return check{"backup_" + state, AtRisk, "backup", what, BackupAdvice(state), func(f *Facts) (int, []string) {
		if f.Backup.State != state {
			return 0, nil
		}
		return 1, f.Backup.Problems
	}}
}
