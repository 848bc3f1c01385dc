"""How a server gets its identity, and finds the coordinators."""
