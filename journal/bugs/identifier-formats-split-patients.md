# Number formats, Unicode and error values split or merged patients

Found by independent model testers of clients and of earlier leads.

**Symptom.** Beside `1234500`, each of `1234500.`, `1,234,500.00`, `1 234 500` and `'1234500` was a second patient, who then had twice the privacy loss. So was an identifier
that U+3000 padded, or one in another Unicode form. 100 rows with `#REF!` became one patient, and `#VALUE!` became a code.

**Cause.** Padding, number formats and error values were each a short list of known cases.

**Fix.** Padding is every Unicode separator and format character, and every text is composed. Identifiers that are equal without case, Unicode variants, a leading apostrophe and the
formatting of an integer hash alike, so one block sees both and refuses them. Refusing each formatted number by itself was rejected, since `123 456 789` is how some
countries write a personal number. Error values are recognized by their form, in any language, and refused in open text and identifiers.

`123-45-6789` beside `123456789` is still two patients, because `1-23` and `12-3` are two in a composite identifier.

**Tests.** `tests/data/test_import_spellings.py` and `tests/data/test_identifier_unicode.py`.
