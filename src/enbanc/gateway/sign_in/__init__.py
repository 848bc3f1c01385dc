"""Single sign-on: a firm's OpenID provider vouches for a lawyer, who then gets a key for the day."""
