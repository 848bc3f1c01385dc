"""What every request and reply goes through, whatever its route."""
