"""What compression costs and what it changes, measured on the real engine and scorers."""
