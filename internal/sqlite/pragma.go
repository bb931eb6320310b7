package sqlite

import (
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// A pragmaRule says what becomes of a tenant's PRAGMA. Streams share a connection, and replication
// relies on how that stores its pages, so few settings are theirs to change.
type pragmaRule uint8

const (
	pragmaUnknown   pragmaRule = iota // to SQLite too, which does nothing
	pragmaFree                        // with or without an argument
	pragmaTuning                      // no statement's result depends on it, so setting it does nothing
	pragmaAnswering                   // the same, but SQLite answers with the value that holds
	pragmaOff                         // it can be turned off, as it is
	pragmaFixed                       // it can only be read
	pragmaIdle                        // a request that there is no need to follow
	pragmaRefused
	pragmaEncrypting // of SQLite's forks, whose users would take success for encryption
)

// pragmaRules has every PRAGMA of SQLite's.
var pragmaRules = map[string]pragmaRule{}

func init() {
	for rule, names := range map[pragmaRule]string{
		pragmaFree: `application_id defer_foreign_keys foreign_key_check foreign_key_list foreign_keys
			ignore_check_constraints incremental_vacuum index_info index_list index_xinfo integrity_check
			legacy_alter_table optimize query_only quick_check recursive_triggers table_info table_list
			table_xinfo user_version wal_checkpoint`,
		pragmaTuning: `auto_vacuum automatic_index cache_size cache_spill cell_size_check checkpoint_fullfsync
			default_cache_size fullfsync page_size read_uncommitted synchronous temp_store trusted_schema`,
		pragmaAnswering: `analysis_limit busy_timeout journal_mode journal_size_limit locking_mode mmap_size
			secure_delete threads wal_autocheckpoint`,
		pragmaOff: `case_sensitive_like count_changes empty_result_callbacks full_column_names
			reverse_unordered_selects writable_schema`,
		pragmaFixed: `collation_list compile_options data_version database_list encoding freelist_count function_list max_page_count
			module_list page_count pragma_list schema_version short_column_names`,
		pragmaIdle:       `shrink_memory`,
		pragmaRefused:    `data_store_directory hard_heap_limit soft_heap_limit temp_store_directory`,
		pragmaEncrypting: `hexkey hexrekey key rekey textkey textrekey`,
	} {
		for name := range strings.FieldsSeq(names) {
			pragmaRules[name] = rule
		}
	}
}

// FTS5 runs that PRAGMA itself, so the authorizer lets it pass, and only a tenant's statement is refused.
const dataVersionRefusal = "PRAGMA data_version is not supported, since streams share a connection and it " +
	"would miss their commits; keep a version in a table, and raise it with each change"

// journal/decisions/erasure.md says what it would cost.
const secureDeleteRefusal = "PRAGMA secure_delete = ON is not supported, since deleted rows stay in the nodes' logs, " +
	"free pages and backups; leave it out, as no query or export shows them"

// judgePragma returns why a PRAGMA is refused, or else whether SQLite is to pass over it.
func judgePragma(name, argument string, hasArgument bool) (refusal string, skip bool) {
	switch rule := pragmaRules[name]; {
	case rule == pragmaRefused:
		return "PRAGMA " + name + " is not supported", false
	case rule == pragmaEncrypting && argument != "":
		return "PRAGMA " + name + " is not supported, and would encrypt nothing; leave it out, and encrypt the nodes' disks", false
	case name == "secure_delete" && isTrue(argument):
		return secureDeleteRefusal, false
	case rule == pragmaUnknown || rule == pragmaIdle || rule == pragmaEncrypting:
		return "", true
	case rule == pragmaFree || !hasArgument:
		return "", false
	case rule == pragmaOff && slices.Contains([]string{"0", "OFF", "NO", "FALSE"}, sqltext.Upper(argument)),
		name == "encoding" && slices.Contains([]string{"UTF-8", "UTF8"}, sqltext.Upper(argument)),
		rule == pragmaTuning, rule == pragmaAnswering:
		return "", true
	}
	return "PRAGMA " + name + " cannot be changed", false
}

// ReportLimit has PRAGMA max_page_count answer as after LimitSize, at no cost to a connection that only reads.
func (c *Conn) ReportLimit(size int64) { c.guard.sizeLimit = size }

const reportedLimit = `SELECT max(min(%d / page_size, %d), page_count, 1) AS max_page_count
	FROM pragma_page_size, pragma_page_count`
