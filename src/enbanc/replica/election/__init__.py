"""Who leads, and which standbys confirm its commits."""
