"""The rule that defines every token. Pure arrays, no I/O."""
