"""The drafter: it guesses how sessions will go on. Nothing here can change a token; see docs/drafter.md."""
