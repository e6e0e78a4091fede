"""Seeded generators of statistics, and of small datasets with awkward values.

    case = generate_case(seed)               # .statistic, .plan, .parameters
    rows = generate_rows(seed)
    snapshot = write_rows(rows, directory)

By default the SQL includes ties, overflow, failed casts and division by zero, and its bounds cut.
With `is_portable` it has none of these, so plain DuckDB gives the same result.
"""

import datetime
import itertools
import random
from decimal import Decimal
from typing import NamedTuple

import pyarrow

from riverbend.model.statistic import Statistic
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from riverbend.query.plan import Plan
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot
from riverbend.system.errors import InvalidRequestError
from tests.data.samples import UNLIMITED_SCHEMA
from tests.query.generated_expressions import CODES, PARAMETER_DOMAINS, ExpressionGenerator
from tests.query.harness import allow_overflow, make_statistic

VISIT_COLUMNS = {
    "admit_date": "date",
    "visit_type": "text",
    "length_of_stay": "integer",
    "age": "integer",
    "sex": "text",
    "diagnosis_code": "text",
    "procedure_code": "text",
    "systolic_bp": "integer",
    "hba1c": "decimal",
    "total_cost": "decimal",
    "discharge_status": "text",
}
KINDS = ("integer", "integer", "decimal", "date", "text", "boolean", "double")
# A random query can exceed a limit or need a declaration. Any other refusal is a bug.
EXPECTED_REFUSALS = (
    "over the limit",
    "no known range",
    "keys cannot come from",
    "exceeds 1e15",
    "rounded to multiples",
    "no value",
    "omits one of its values",
)


class GeneratedCase(NamedTuple):
    statistic: Statistic
    plan: Plan
    parameters: dict


class Table(NamedTuple):
    """A table that has patient_id, and the kind of each other column."""

    name: str
    columns: dict

    def qualify(self, alias):
        return {f"{alias}.{name}": kind for name, kind in self.columns.items()}


class QueryGenerator(ExpressionGenerator):
    schema = load_default_schema()

    def __init__(self, seed, is_portable):
        super().__init__(seed, is_portable)
        self.tables = [Table("visits", VISIT_COLUMNS)]
        self.ctes = []
        self.bounds = {}
        self.keys = {}

    def choose_table(self):
        return self.choose(self.tables[-1], self.tables[-1], self.choose(*self.tables))

    def generate_items(self, columns, count):
        """Return (SQL, kind) for some plain columns and some expressions."""
        items = self.random.sample(sorted(columns.items()), min(len(columns), count))
        kinds = self.random.choices(KINDS, k=self.random.randint(0, 2))
        return items + [(self.generate_value(kind, columns, 2), kind) for kind in kinds]

    def generate_where(self, columns, chance=0.6):
        return f" WHERE {self.generate_condition(columns, 2)}" if self.draw_chance(chance) else ""

    def generate_order(self, columns):
        names = self.random.sample(sorted(columns), len(columns))
        if not self.is_portable:
            names = names[: self.random.randint(1, 2)]
        directions = ("", "", " DESC", " NULLS FIRST", " DESC NULLS FIRST")
        return ", ".join(name + self.choose(*directions) for name in names)

    def add_cte(self, items, rest, patient="a.patient_id", prefix=""):
        name = f"t{len(self.tables)}"
        columns = {f"{name}_{index}": kind for index, (_, kind) in enumerate(items)}
        values = "".join(
            f", {sql} AS {alias}" for (sql, _), alias in zip(items, columns, strict=True)
        )
        self.ctes.append(f"{name} AS (SELECT {prefix}{patient} AS patient_id{values} {rest})")
        self.tables.append(Table(name, columns))

    def add_projection(self):
        table = self.choose_table()
        columns = table.qualify("a")
        rest = f"FROM {table.name} a{self.generate_where(columns, 0.8)}"
        self.add_cte(self.generate_items(columns, 4), rest, prefix=self.choose("", "", "DISTINCT "))

    def generate_aggregate(self, columns, is_window=False):
        kind = self.choose("integer", "integer", "decimal", "date", "text")
        value, number = (self.generate_value(item, columns, 1) for item in (kind, "integer"))
        options = [
            ("count(*)", "integer"),
            (f"count({value})", "integer"),
            (f"count(DISTINCT {value})", "integer"),
            (f"sum({number})", "integer"),
            (f"sum({self.generate_value('decimal', columns, 1)}::DECIMAL(18, 4))", "decimal"),
            (f"avg({number})", "double"),
            (f"{self.choose('min', 'max')}({value})", kind),
            (
                f"{self.choose('bool_or', 'bool_and')}({self.generate_condition(columns, 1)})",
                "boolean",
            ),
        ]
        if not is_window:
            function = self.choose("first", "last", "any_value")
            options.append((f"{function}({value} ORDER BY {self.generate_order(columns)})", kind))
            options.append((f"quantile_disc({number}, {self.choose(0, 0.25, 0.5, 1)})", "integer"))
        if not is_window and not self.is_portable:
            options.append((f"{self.choose('arg_min', 'arg_max')}({value}, {number})", kind))
            options.append((f"{self.choose('median', 'stddev', 'var_pop')}({number})", "double"))
            options.append((f"sum({self.generate_value('double', columns, 1)})", "double"))
        sql, result_kind = self.choose(*options)
        if self.draw_chance(0.3):
            sql += f" FILTER (WHERE {self.generate_condition(columns, 1)})"
        return sql, result_kind

    def add_group(self):
        table = self.choose_table()
        columns = table.qualify("a")
        keys = self.generate_items(columns, 1)[:2] if self.draw_chance(0.5) else []
        aggregates = [self.generate_aggregate(columns) for _ in range(self.random.randint(1, 3))]
        positions = ", ".join(str(index + 1) for index in range(len(keys) + 1))
        rest = f"FROM {table.name} a{self.generate_where(columns)} GROUP BY {positions}"
        if self.draw_chance(0.3):
            rest += f" HAVING {self.generate_condition(dict(aggregates), 0)}"
        self.add_cte(keys + aggregates, rest)

    def generate_frame(self, columns):
        """Return ORDER BY and a frame."""
        sortable = [name for name, kind in columns.items() if kind in ("integer", "date")]
        if sortable and self.draw_chance(0.3):
            name = self.choose(*sortable)
            distance = "INTERVAL 40 DAY" if columns[name] == "date" else self.choose("2", "20")
            start, end = self.choose(
                (f"{distance} PRECEDING", "CURRENT ROW"),
                ("CURRENT ROW", f"{distance} FOLLOWING"),
                ("UNBOUNDED PRECEDING", f"{distance} PRECEDING"),
            )
            return f"ORDER BY {name}{self.choose('', ' DESC')} RANGE BETWEEN {start} AND {end}"
        frame = self.choose(
            "",
            "ROWS 2 PRECEDING",
            "ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING",
            "ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING",
            "ROWS BETWEEN 1 PRECEDING AND 3 FOLLOWING",
        )
        return f"ORDER BY {self.generate_order(columns)} {frame}"

    def add_window(self):
        table = self.choose_table()
        columns = table.qualify("a")
        partition = "PARTITION BY a.patient_id"
        if self.draw_chance(0.3):
            partition += f", {self.choose(*columns)}"
        ordered = f"OVER ({partition} ORDER BY {self.generate_order(columns)})"
        name = self.choose(*columns)
        aggregate, kind = self.generate_aggregate(columns, is_window=True)
        edge = (
            f"{self.choose('first_value', 'last_value')}({name}{self.choose('', ' IGNORE NULLS')})"
        )
        window = self.choose(
            (
                f"{self.choose('row_number()', 'rank()', 'dense_rank()', 'ntile(3)')} {ordered}",
                "integer",
            ),
            (
                f"{self.choose('lag', 'lead')}({name}, {self.choose(1, 1, 2)}) {ordered}",
                columns[name],
            ),
            (f"{edge} {ordered}", columns[name]),
            (f"{aggregate} OVER ({partition} {self.generate_frame(columns)})", kind),
            (f"{aggregate} OVER ({partition})", kind),
        )
        rest = f"FROM {table.name} a{self.generate_where(columns)}"
        items = self.generate_items(columns, 3)
        if self.draw_chance(0.3):
            rest += f" QUALIFY row_number() {ordered} {self.choose('= 1', '<= 2', '> 1')}"
            window = window if not self.is_portable else items[0]
        self.add_cte([*items, window], rest)

    def generate_link(self, left, right):
        """Return a join condition between the columns `left` of a and `right` of b."""
        link = "a.patient_id = b.patient_id"
        pairs = [(x, y) for x in left for y in right if left[x] == right[y]]
        for _ in range(self.random.randint(0, 2) if pairs else 0):
            first, second = self.choose(*pairs)
            if left[first] == "date" and self.draw_chance(0.5):
                link += (
                    f" AND {second} BETWEEN {first} + 1 AND {first} + {self.choose(30, '$days')}"
                )
            else:
                link += f" AND {first} {self.choose('=', '<', '>=', '<>')} {second}"
        for columns in (right, left | right):
            if self.draw_chance(0.3):
                link += f" AND {self.generate_condition(columns, 1)}"
        return link

    def add_join(self):
        left, right = self.choose_table(), self.choose(*self.tables)
        first, second = left.qualify("a"), right.qualify("b")
        kind = self.choose("INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI")
        columns = first if kind in ("SEMI", "ANTI") else first | second
        rest = (
            f"FROM {left.name} a {kind} JOIN {right.name} b ON {self.generate_link(first, second)}"
        )
        patients = {"RIGHT": "b.patient_id", "FULL": "coalesce(a.patient_id, b.patient_id)"}
        if kind == "LEFT" and self.draw_chance(0.3):
            rest += f" WHERE b.patient_id IS {self.choose('NULL', 'NOT NULL')}"
        else:
            rest += self.generate_where(columns, 0.4)
        self.add_cte(self.generate_items(columns, 4), rest, patients.get(kind, "a.patient_id"))

    def add_subquery(self):
        left, right = self.choose_table(), self.choose(*self.tables)
        first, second = left.qualify("a"), right.qualify("b")
        rows = f"FROM {right.name} b WHERE {self.generate_link(first, second)}"
        name, negation = self.choose(*second), self.choose("", "NOT ")
        value = self.generate_value(second[name], first, 0)
        patients = f"SELECT b.patient_id FROM {right.name} b{self.generate_where(second, 0.9)}"
        aggregate, kind = self.generate_aggregate(second)
        if self.is_portable and "b." not in aggregate.partition("FILTER")[0]:
            aggregate, kind = "count(*)", "integer"
        item = self.choose(
            (f"({negation}EXISTS (SELECT 1 {rows}))", "boolean"),
            (f"({negation}EXISTS (SELECT 1 {rows}))", "boolean"),
            (f"(a.patient_id {negation}IN ({patients}))", "boolean"),
            (f"({value} {negation}IN (SELECT {name} {rows}))", "boolean"),
            (f"({value} < {self.choose('ANY', 'ALL')} (SELECT {name} {rows}))", "boolean"),
            (f"(SELECT {aggregate} {rows})", kind),
            (
                f"(SELECT {name} {rows} ORDER BY {self.generate_order(second)} LIMIT 1)",
                second[name],
            ),
        )
        items, rest = self.generate_items(first, 3), f"FROM {left.name} a"
        if item[1] == "boolean" and self.draw_chance(0.6):
            self.add_cte(items, f"{rest} WHERE {item[0]}")
        else:
            self.add_cte([*items, item], rest + self.generate_where(first, 0.4))

    def add_set_operation(self):
        left, right = self.choose_table(), self.choose(*self.tables)
        first, second = left.qualify("a"), right.qualify("b")
        items = self.random.sample(
            sorted(first.items()), min(len(first), self.random.randint(1, 2))
        )
        values = ", ".join(self.generate_value(kind, second, 0) for _, kind in items)
        operator = self.choose("UNION", "UNION", "INTERSECT", "EXCEPT") + self.choose("", " ALL")
        rest = f"FROM {left.name} a{self.generate_where(first)} {operator} "
        rest += f"SELECT b.patient_id, {values} FROM {right.name} b{self.generate_where(second)}"
        self.add_cte(items, rest)

    def add_constant_join(self):
        table = self.choose_table()
        columns, constants = table.qualify("a"), {"b.n": "integer", "b.code": "text"}
        values = "(VALUES (1, 'E11.9'), (40, 'F'), ($days, NULL)) b(n, code)"
        condition = self.generate_condition(columns | constants, 1)
        rest = f"FROM {table.name} a {self.choose('INNER', 'LEFT')} JOIN {values} ON {condition}"
        self.add_cte([*self.generate_items(columns, 3), *constants.items()], rest)

    def generate_key(self, columns, name):
        kind = self.choose("boolean", "boolean", "integer", "integer", "text", "date", "double")
        value = self.generate_value(kind, columns, 1)
        if kind != "boolean" and not self.is_portable and self.draw_chance(0.6):
            declarations = {
                "integer": {"min": -2, "max": self.choose(3, 60)},
                "double": {"values": [0, 0.5, 1, 2]},
                "text": {"values": ["F", "E11.9", "inpatient", "E", "home", "absent"]},
                "date": {"min": "2020-01-01", "max": "2020-03-01"},
            }
            self.keys[name] = declarations[kind] | {"includes_null": self.draw_chance(0.5)}
            return value
        templates = {"integer": "{} // 10 % 5", "date": "year({})", "double": "sign({})"}
        return templates.get(kind, "{}").format(value)

    def generate_measure(self, columns, name):
        condition = self.generate_condition(columns, 1)
        number = self.generate_value(self.choose("integer", "decimal", "double"), columns, 2)
        functions = ("sum", "avg") if self.is_portable else ("sum", "avg", "var_samp", "median")
        sql = self.choose(
            "count(*)",
            "count(DISTINCT a.patient_id)",
            f"count(DISTINCT CASE WHEN {condition} THEN a.patient_id END)",
            f"count(DISTINCT (a.patient_id, {self.choose(*columns)}))",
            f"count({number})",
            f"{self.choose(*functions)}({number})",
            f"{self.choose(*functions)}({number})",
        )
        if not sql.startswith("count") and not self.is_portable and self.draw_chance(0.7):
            self.bounds[name] = self.choose([0, 30], [-5, 2.5], [40, 60], [-300, -1], [0, 10**12])
        return f"{sql} FILTER (WHERE {condition})" if self.draw_chance(0.2) else sql

    def draw_step_count(self):
        return self.choose(0, 1, 1, 2, 2, 3, 4)

    def generate_sql(self):
        steps = [self.add_projection, self.add_set_operation, self.add_constant_join]
        steps += [self.add_group, self.add_window, self.add_join, self.add_subquery] * 2
        for _ in range(self.draw_step_count()):
            self.choose(*steps)()
        table = self.tables[-1]
        columns = table.qualify("a")
        key_count, measure_count = self.choose(0, 1, 1, 2), self.random.randint(1, 3)
        items = [f"{self.generate_key(columns, f'k{i}')} AS k{i}" for i in range(key_count)]
        items += [
            f"{self.generate_measure(columns, f'm{i}')} AS m{i}" for i in range(measure_count)
        ]
        if self.keys and measure_count == 1:
            items.append("sum(count(*)) OVER () AS total")
        sql = "WITH " + ",\n".join(self.ctes) + "\n" if self.ctes else ""
        sql += f"SELECT {', '.join(items)} FROM {table.name} a{self.generate_where(columns, 0.4)}"
        return sql + (
            " GROUP BY " + ", ".join(f"k{i}" for i in range(key_count)) if key_count else ""
        )


@allow_overflow()
def generate_case(seed, is_portable=False, generator_type=QueryGenerator):
    """Return an accepted statistic over the generator's schema, and values for its parameters."""
    for attempt in itertools.count():
        generator = generator_type(f"{seed}/{attempt}", is_portable)
        sql = generator.generate_sql()
        domains = {name: item for name, item in PARAMETER_DOMAINS.items() if f"${name}" in sql}
        sections = {"parameters": domains, "bounds": generator.bounds, "keys": generator.keys}
        statistic = make_statistic(sql, generator.choose(1, 1, 2, 3, 5, 50), **sections)
        try:
            plan = compile_statistic(statistic, generator.schema)
        except InvalidRequestError as error:
            if any(reason in str(error) for reason in EXPECTED_REFUSALS):
                continue
            raise AssertionError(f"seed {seed}: {error}\n{sql}") from error
        values = generator.generate_parameters()
        return GeneratedCase(statistic, plan, {name: values[name] for name in domains})


def generate_rows(seed, patient_count=30):
    """Return visits as dictionaries, with ties, NULLs, duplicates and the domains' extremes."""
    source = random.Random(f"rows/{seed}")
    choose = source.choice
    rows = []
    for patient_id in source.sample(range(10**6), patient_count):
        age, sex = source.randint(0, 105), choose("FMU")
        for _ in range(choose([1, 1, 2, 3, 5, 8, 13, 40])):
            day = datetime.date(2020, 1, 1) + datetime.timedelta(
                source.randint(0, choose([3, 900]))
            )
            extreme_day = choose([datetime.date(2015, 1, 1), datetime.date(2030, 12, 31)])
            row = {
                "admit_date": extreme_day if source.random() < 0.05 else day,
                "visit_type": choose(["outpatient", "emergency", "inpatient", "telehealth"]),
                "length_of_stay": choose([0, 0, 1, 2, 7, 30, 365]),
                "age": age + source.randint(0, 5),
                "sex": sex,
                "diagnosis_code": choose(CODES),
                "procedure_code": choose([None, None, "99213", "0DTJ4ZZ", "it's"]),
                "systolic_bp": choose([None, 0, 300, source.randint(90, 180)]),
                "hba1c": choose([None, Decimal(25), Decimal(source.randint(0, 120)) / 10]),
                "total_cost": Decimal(choose([0, 10**9, *source.sample(range(10**4), 6)])) / 100,
                "discharge_status": choose(["home", "home", "transfer", "died", "other"]),
            }
            for _ in range(choose([1, 1, 1, 1, 2])):
                rows.append({"patient_id": patient_id, "visit_id": source.getrandbits(40), **row})
    return rows


def write_rows(rows, directory, **options):
    """Write `rows` as a snapshot of the default schema in `directory`, and open it."""
    schema = UNLIMITED_SCHEMA
    batches = [build_batch(separate_visit_ids(rows), schema)]
    return open_snapshot(directory / write_snapshot(batches, schema, directory, **options))


def separate_visit_ids(rows):
    """Return rows in which no patients share a visit_id, and each patient's keep their order."""
    keys = [(row["patient_id"], row["visit_id"]) for row in rows]
    ranks = {key: rank for rank, key in enumerate(sorted(set(keys)))}
    return [row | {"visit_id": ranks[key]} for row, key in zip(rows, keys, strict=True)]


def build_batch(rows, schema):
    types = {"date": pyarrow.date32(), "text": pyarrow.string()}
    fields = [
        (column.name, pyarrow.decimal128(column.precision, column.scale))
        if column.type == "decimal"
        else (column.name, types.get(column.type, pyarrow.int64()))
        for column in schema.columns
    ]
    return pyarrow.RecordBatch.from_pylist(rows, pyarrow.schema(fields))
