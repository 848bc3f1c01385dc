"""OpenAI's files and batches: each line of a file becomes bulk sessions, and results are read from those."""
