"""What a gateway knows of the other nodes and the store."""
