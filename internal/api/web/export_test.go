package web

// Operations lists each route's query parameters, by its pattern.
func Operations() map[string][]string {
	operations := map[string][]string{"GET /healthz": nil, "GET /readyz": nil}
	for _, route := range new(port).routes() {
		operations[route.pattern] = route.query
	}
	return operations
}

// MaxWatches is the limit of open watches.
const MaxWatches = maxWatches
