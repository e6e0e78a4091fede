"""Generates typed scalar SQL for generator.py. `columns` maps a column's SQL to its kind."""

import datetime
import random
from decimal import Decimal

CODES = ["E11.9", "E11.65", "E10.9", "I10", "I50.9", "J45.909", "N18.3", "Z00", "42", "É1_%"]
PARAMETER_DOMAINS = {
    "days": {"type": "int", "min": 0, "max": 400},
    "level": {"type": "decimal", "min": 0, "max": 12, "scale": 2},
    "since": {"type": "date", "min": "2019-06-01", "max": "2022-01-01"},
    "pattern": {"type": "text", "values": ["E11%", "I%", "%9", "_1%", "absent"]},
    "codes": {"type": "text[]", "values": [*CODES[:6], "F", "absent"]},
    "flag": {"type": "boolean", "values": [True, False]},
}
LITERALS = {
    "integer": ["0", "1", "2", "7", "50", "120", "(-3)", "$days"],
    "decimal": ["0.5", "6.5", "12.25", "(-1.0)", "$level"],
    "double": ["2.5e0", "5e1", "0e0"],
    "date": ["DATE '2020-01-02'", "DATE '2021-02-28'", "$since"],
    "text": ["'F'", "'E11.9'", "'inpatient'", "'home'", "'I'", "'it''s'", "'absent'"],
    "boolean": ["TRUE", "$flag"],
}
# Each {kind} stands for an operand, and {same} for operands that share one kind.
TEMPLATES = {
    "integer": [
        *("({integer} + {integer})", "({integer} - {integer})", "({integer}::BIGINT * 3)"),
        *("({integer} // 7)", "({integer} % 5)", "abs({integer})", "({date} - {date})"),
        *("year({date})", "month({date})", "dayofweek({date})", "length({text})"),
        *("date_diff('month', {date}, {date})", "{boolean}::INTEGER", "{decimal}::BIGINT"),
        *("({integer} // nullif({integer}, 0))", "nullif({integer}, {integer})"),
    ],
    "decimal": [
        *("({decimal} + {integer})", "({decimal} - {decimal})", "({decimal} * 0.5)"),
        *("round({decimal}, 1)", "floor({decimal})", "({decimal} % 2.5)", "(-{decimal})"),
    ],
    "double": [
        *("({integer} / 4)", "({integer} / nullif({integer}, 0))", "floor({integer} / 10)"),
        *("sqrt(abs({integer}))", "({double} + {double})", "round({double})", "ceil({double})"),
    ],
    "date": [
        *("({date} + ({integer} % 400)::INTEGER)", "({date} - INTERVAL 1 MONTH)::DATE"),
        *("date_trunc('month', {date})::DATE", "({date} + INTERVAL ($days) DAY)::DATE"),
    ],
    "text": [
        *("left({text}, 3)", "substr({text}, 2, 2)", "lower({text})", "({text} || 'x')"),
        *("strftime({date}, '%Y')", "left({text}, 1)"),
    ],
    "boolean": [
        *("({same} = {same})", "({same} < {same})", "({same} >= {same})", "({same} <> {same})"),
        *("({integer} > {integer})", "({decimal} <= {integer})", "({date} >= {date})"),
        *("({same} BETWEEN {same} AND {same})", "({same} IS NULL)", "({same} IS NOT NULL)"),
        *("({same} IN ({same}, {same}))", "({integer} NOT IN (0, 1, 7))", "({text} IN $codes)"),
        *("({text} LIKE $pattern)", "({text} NOT LIKE 'E1%')", "regexp_matches({text}, '[a-eI]')"),
        *("({same} IS DISTINCT FROM {same})", "({text} IN ('F', 'inpatient', 'home', 'I10'))"),
    ],
}
CONNECTIVES = [
    *("({boolean} AND {boolean})", "({boolean} OR {boolean})", "({boolean} OR {boolean})"),
    *("(NOT {boolean})", "({boolean} IS NOT TRUE)"),
]
SELECTIONS = [
    "CASE WHEN {boolean} THEN {same} END",
    "CASE WHEN {boolean} THEN {same} WHEN {boolean} THEN {same} ELSE {same} END",
    *("coalesce({same}, {same})", "least({same}, {same})", "greatest({same}, {same})"),
]
# Plain DuckDB raises an error or returns infinity for some of their operands.
PARTIAL_TEMPLATES = {
    "integer": [
        *("({integer} // {integer})", "({integer} % {integer})", "{text}::INTEGER"),
        *("({integer} * 4611686018427387904)", "({integer} + 9223372036854775800)"),
        *("{double}::BIGINT", "({integer} * {integer})", "abs({integer} - 9223372036854775807)"),
    ],
    "decimal": ["({decimal} * {decimal})", "{double}::DECIMAL(18, 2)", "({decimal} % {decimal})"],
    "double": [
        *("({decimal} / {integer})", "ln({integer})", "exp({integer})", "sqrt({double})"),
        *("({double} * 1e308)", "pow({double}, {integer})", "{text}::DOUBLE"),
    ],
    "date": [
        *("({date} + {integer} * 30000)", "({date} + INTERVAL ({integer} * 900) MONTH)"),
        *("make_date(2020, {integer}, {integer})", "({date} - {integer})"),
    ],
    "text": ["substr({text}, {integer}, {integer})", "{integer}::VARCHAR"],
    "boolean": ["({double} > {double})"],
}


class ExpressionGenerator:
    def __init__(self, seed, is_portable):
        self.random = random.Random(seed)
        self.is_portable = is_portable

    def choose(self, *options):
        return self.random.choice(options)

    def draw_chance(self, chance):
        return self.random.random() < chance

    def generate_value(self, kind, columns, depth):
        """Return SQL of the given kind, with at most `depth` levels of operators."""
        if depth <= 0 or self.draw_chance(0.35):
            names = [name for name, column_kind in columns.items() if column_kind == kind]
            if names and self.draw_chance(0.8):
                return self.choose(*names)
            if kind == "boolean":
                return self.generate_condition(columns, 0)
            return self.choose(*LITERALS[kind])
        if kind == "boolean":
            return self.generate_condition(columns, depth - 1)
        templates = self.choose(TEMPLATES[kind], TEMPLATES[kind], SELECTIONS)
        if not self.is_portable and self.draw_chance(0.25):
            templates = PARTIAL_TEMPLATES[kind]
        return self.fill_template(self.choose(*templates), kind, columns, depth - 1)

    def generate_condition(self, columns, depth):
        if depth > 0 and self.draw_chance(0.4):
            return self.fill_template(self.choose(*CONNECTIVES), "boolean", columns, depth)
        kinds = [kind for kind in columns.values() if kind != "boolean"]
        flags = [name for name, kind in columns.items() if kind == "boolean"]
        if flags and self.draw_chance(0.3):
            return self.choose(*flags, *LITERALS["boolean"])
        kind = self.choose(*kinds or ["integer"])
        templates = [item for item in TEMPLATES["boolean"] if kind in item or "same" in item]
        if not self.is_portable and self.draw_chance(0.05):
            templates = PARTIAL_TEMPLATES["boolean"]
        return self.fill_template(self.choose(*templates), kind, columns, depth - 1)

    def fill_template(self, template, same_kind, columns, depth):
        text, *parts = template.split("{")
        used_names = set()
        for part in parts:
            kind, _, rest = part.partition("}")
            unused = {name: item for name, item in columns.items() if name not in used_names}
            operand = self.generate_value(same_kind if kind == "same" else kind, unused, depth)
            used_names.add(operand)
            text += operand + rest
        return text

    def generate_parameters(self):
        codes = PARAMETER_DOMAINS["codes"]["values"]
        return {
            "days": self.choose(0, 1, 30, 400),
            "level": Decimal(self.random.randint(0, 1200)) / 100,
            "since": datetime.date(2019, 6, 1) + datetime.timedelta(self.random.randint(0, 900)),
            "pattern": self.choose(*PARAMETER_DOMAINS["pattern"]["values"]),
            "codes": tuple(self.random.sample(codes, self.random.randint(1, 4))),
            "flag": self.draw_chance(0.7),
        }
