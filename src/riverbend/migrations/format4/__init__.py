"""The state machines of release 0.4, as their differences from those of release 0.5.

This code is frozen for the reason that format3 gives. Each class overrides the methods that format
5 changed. The structs are those of format5, whose added fields keep their defaults in an old log.
"""
