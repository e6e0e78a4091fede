# Caps for named researchers

Background and method: [A console that states outcomes and costs](console-outcomes.md).

`Policy` is part of hashed ledger records. With a default of `{}`, replaying a 0.1 record would encode one
more field and change its hash, so the field is absent while empty. Each name is a field of its own for
changes, so that concurrent edits, and edits on both sides of a restore, all stand.
