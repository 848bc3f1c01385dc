"""From saved sessions to what their users read."""
