"""The prefix cache's tags, which gateways and coordinators work out alike."""
