"""The trees of drafts that coordinators edit and workers mirror, and the bytes of their work and scores."""
