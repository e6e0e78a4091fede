"""The spellings of one medical code, such as E11.9, e11.9 and E119."""

import re

FLOAT_INTEGER_PATTERN = r"(-?(?:0|[1-9]\d*))[.,]0+"
# Without a letter, a number may have lost its leading zeros, so no dot can be placed in it.
LETTER_CODE_PATTERN = re.compile(r"[A-Za-z]{1,3}[0-9][0-9A-Za-z]{0,8}(\.[0-9A-Za-z]{0,8})?")


def list_code_spellings(text: str) -> list[str]:
    """Return text in each letter case, and with its dot removed or at each position."""
    forms = {text, re.sub(f"^{FLOAT_INTEGER_PATTERN}$", r"\1", text)}
    if LETTER_CODE_PATTERN.fullmatch(text):
        code = text.replace(".", "")
        forms.add(code)
        if code == text:
            forms.update(f"{code[:index]}.{code[index:]}" for index in range(1, len(code)))
    return list({spelling for form in forms for spelling in (form, form.upper(), form.lower())})
