package work

// Failing is Each, and returns in their order the items for which f failed.
func Failing[T any](items []T, limit int, f func(i int, item T) error) (failed []T) {
	errs := make([]error, len(items))
	Each(items, limit, func(i int, item T) { errs[i] = f(i, item) })
	for i, err := range errs {
		if err != nil {
			failed = append(failed, items[i])
		}
	}
	return failed
}
