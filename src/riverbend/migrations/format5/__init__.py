"""The state machines of release 0.5.

This code is frozen for the reason that format3 gives, and likewise has its own structs and rules.
It shares only the types of requests and schemas, whose encoding no release may change.
"""
