"""The native API's handlers: for users, the admin and monitors."""
