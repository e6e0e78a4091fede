"""Single sign-on for researchers: the login, and the online issuer that answers it."""
