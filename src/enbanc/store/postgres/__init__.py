"""The store on three machines, as its clients see it."""
