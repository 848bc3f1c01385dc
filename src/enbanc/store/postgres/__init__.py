"""The store on PostgreSQL, as its clients see it: the replicated one, or the consortium's own."""
