"""Generates statistics over the whole scalar dialect, whose components show small differences."""

import itertools
import re

from riverbend.query.compiler import compile_statistic
from riverbend.system.errors import InvalidRequestError
from tests.query.clinic import ClinicGenerator
from tests.query.generated_expressions import CODES, PARAMETER_DOMAINS
from tests.query.generator import VISIT_COLUMNS, GeneratedCase, QueryGenerator, Table
from tests.query.harness import allow_overflow, make_statistic

# Codes that at most one patient of a dataset has.
RARE_CODES = ["!", "A81.0", "E11", "I10.1", "Q", "-7", "1e3", "2020-02-29", "zß\N{GRINNING FACE}"]
METACHARACTERS = "%_\\!.*()$"
# A {pattern} or a {character} reads no column.
FUNCTION_TEMPLATES = {
    "integer": [
        *("ascii({text})", "strpos({text}, {text})", "length({any}::VARCHAR)", "sign({double})"),
        *("date_part('week', {date})", "date_sub('month', {date}, {date})", "(-{integer})"),
    ],
    "decimal": ["{text}::DECIMAL(18, 2)", "trunc({decimal})", "({integer} * 0.01)"],
    "double": [
        *("log10({double})", "log2({integer})", "({double} % {double})", "({double} * {integer})"),
        *("({double} - {integer})", "round({double}, 1)", "trunc({double})", "abs({double})"),
        *("round({integer} / 100)", "({double} / {double})"),
    ],
    "date": ["last_day({date})", "({text} || '')::DATE", "strptime({text}, {pattern})::DATE"],
    "text": [
        *("{any}::VARCHAR", "{any}::VARCHAR", "({text} || {text})", "upper({text})"),
        *("reverse({text})", "right({text}, {integer})", "trim({text}, {text})", "dayname({date})"),
        *("lpad({text}, 6, {text})", "replace(left({text}, 9), {text}, {character})"),
        *("split_part({text}, {character}, {integer})", "regexp_extract({text}, {pattern})"),
        *("regexp_replace({text}, {pattern}, {character})", "strftime({date}, {pattern})"),
    ],
    "boolean": [
        *("({text} LIKE {pattern})", "({text} ILIKE {pattern})", "starts_with({text}, {text})"),
        *("({text} LIKE {pattern} ESCAPE {character})", "ends_with({text}, {text})"),
        *("({text} ILIKE {pattern} ESCAPE {character})", "contains({text}, {text})"),
        *("regexp_full_match({text}, {pattern})", "({text} || '')::BOOLEAN"),
        *("({text} = $code)", "({text} IN ($code, 'I10'))", "({text} >= $code)"),
    ],
}


class NeighbourQueryGenerator(QueryGenerator):
    """Adds rare codes, random patterns, and measures that depend on the spelling of a value."""

    def __init__(self, seed):
        super().__init__(seed, is_portable=False)
        # A small alphabet makes the characters of different arguments coincide.
        self.metacharacters = self.random.sample(METACHARACTERS, self.choose(1, 2, 4))
        self.domains = PARAMETER_DOMAINS | {"code": {"type": "text", "values": RARE_CODES}}
        self.domains["mask"] = {"type": "text", "values": [self.generate_pattern()]}
        if len(self.tables) == 1 and self.draw_chance(0.5):
            # Expressions of few columns become lookup tables.
            names = {"diagnosis_code", self.choose("diagnosis_code", self.choose(*VISIT_COLUMNS))}
            self.tables = [Table("visits", {name: VISIT_COLUMNS[name] for name in sorted(names)})]

    def generate_sql(self):
        if self.draw_chance(0.3):
            self.add_aggregated_scalars()
        return super().generate_sql()

    def draw_step_count(self):
        return self.choose(0, 0, 1) if self.ctes else super().draw_step_count()

    def add_aggregated_scalars(self):
        """Pass deep expressions through an operator, which has to encode their values."""
        columns, items = self.tables[0].qualify("a"), []
        for kind in self.random.choices([*FUNCTION_TEMPLATES, "double", "double"], k=6):
            # Each level reads the one before, so that few expressions are constants.
            inputs = columns
            for level_kind in ("integer", self.choose("integer", kind), kind):
                inputs = {self.generate_dependent_value(level_kind, inputs): level_kind}
            items.append((f"{self.choose('min', 'max', 'first')}({next(iter(inputs))})", kind))
        self.add_cte(items, f"FROM {self.tables[0].name} a GROUP BY 1")

    def generate_dependent_value(self, kind, columns):
        values = (self.generate_value(kind, columns, 1) for _ in itertools.count())
        return next(sql for sql in values if any(name in sql != name for name in columns))

    def generate_pattern(self):
        parts = list(self.choose(*CODES, *RARE_CODES)[: self.random.randint(1, 4)])
        for _ in range(self.random.randint(0, 2)):
            parts.insert(self.random.randint(0, len(parts)), self.choose(*self.metacharacters))
        return "".join(parts)

    def generate_value(self, kind, columns, depth):
        if kind == "pattern":
            return self.choose("$mask", f"'{self.generate_pattern()}'")
        if kind == "character":
            return f"'{self.choose(*self.metacharacters)}'"
        if kind == "any":
            kind = self.choose(*FUNCTION_TEMPLATES, *columns.values())
        is_missing = kind not in columns.values()
        if depth > -is_missing and self.draw_chance(0.6 if is_missing else 0.25):
            return self.fill_template(
                self.choose(*FUNCTION_TEMPLATES[kind]), kind, columns, depth - 1
            )
        return super().generate_value(kind, columns, depth)

    def generate_condition(self, columns, depth):
        if self.draw_chance(0.25):
            template = self.choose(*FUNCTION_TEMPLATES["boolean"])
            return self.fill_template(template, "boolean", columns, depth - 1)
        return super().generate_condition(columns, depth)

    def generate_where(self, columns, chance=0.6):
        return super().generate_where(columns, chance * 0.6)

    def generate_measure(self, columns, name):
        if self.draw_chance(0.5):
            return super().generate_measure(columns, name)
        self.bounds[name] = [0, 10**6]
        function = self.choose("length({})", "ascii({})", "ascii(reverse({}))")
        terms = (f"coalesce({function.format(f'{item}::VARCHAR')}, 0)" for item in columns)
        return f"sum({' + '.join(itertools.islice(terms, 6))})"


class NeighbourClinicGenerator(NeighbourQueryGenerator, ClinicGenerator):
    """The same over three tables."""


def generate_statistic(seed, generator_type):
    """Return an accepted statistic, with a list of two sets of parameters."""
    for attempt in itertools.count():
        generator = generator_type(f"neighbours/{seed}/{attempt}")
        sql = generator.generate_sql()
        domains = {name: generator.domains[name] for name in re.findall(r"\$([a-z]{4,})", sql)}
        sections = {"parameters": domains, "bounds": generator.bounds, "keys": generator.keys}
        try:
            statistic = make_statistic(sql, generator.choose(1, 2, 5, 50), **sections)
            with allow_overflow():
                plan = compile_statistic(statistic, generator.schema)
        except InvalidRequestError:
            continue
        batch = []
        for _ in range(2):
            values = generator.generate_parameters()
            batch.append(
                {
                    name: values[name] if name in values else generator.choose(*item["values"])
                    for name, item in domains.items()
                }
            )
        return GeneratedCase(statistic, plan, batch)
