"""Where sessions' time goes. It is sampled between steps, and can change neither a token nor a schedule."""
