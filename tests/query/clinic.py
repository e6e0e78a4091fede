"""Seeded statistics and datasets of three tables, from each of which some patients are missing."""

import random
from decimal import Decimal
from pathlib import Path

import duckdb
import pyarrow

from riverbend.model.schema import load_schema
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot
from tests.query.generator import QueryGenerator, Table, build_batch, generate_rows

SCHEMA = load_schema(Path(__file__).with_name("clinic.toml"))
CONCEPT_IDS = [-3, 0, 1, 2, 7, 50, 120, 65_536, 100_000]


class ClinicGenerator(QueryGenerator):
    schema = SCHEMA

    def __init__(self, seed, is_portable):
        super().__init__(seed, is_portable)
        self.tables = [
            Table(table.table, {c.name: c.type for c in table.columns if c.type != "identifier"})
            for table in self.random.sample(SCHEMA.tables, len(SCHEMA.tables))
        ]

    def generate_condition(self, columns, depth):
        """Return a condition, which often has a part that an index on integers answers."""
        condition = super().generate_condition(columns, depth)
        names = [name for name in columns if name.endswith((".concept_id", ".refills"))]
        if not names or self.draw_chance(0.6):
            return condition
        tests = ("= 7", "= 5", "= $days", "IN (0, 120, 9)", "> 100", "% 2 = 1", "IS NULL", "<> 1")
        return f"({self.choose(*names)} {self.choose(*tests)} AND {self.choose(condition, 'TRUE')})"

    def add_visit_join(self):
        tables = {table.name: table for table in self.tables}
        left, right = self.random.sample(["visits", "drugs"], 2)
        columns = tables[left].qualify("a") | tables[right].qualify("b")
        rest = f"FROM {left} a {self.choose('', 'LEFT')} JOIN {right} b ON a.visit_id = b.visit_id"
        if self.draw_chance(0.5):
            third = self.choose(*self.tables)
            columns |= third.qualify("c")
            rest += f" {self.choose('', 'LEFT')} JOIN {third.name} c ON c.patient_id = a.patient_id"
        self.add_cte(self.generate_items(columns, 4), rest + self.generate_where(columns, 0.4))

    def generate_sql(self):
        self.choose(self.add_visit_join, self.add_join, self.add_subquery, self.add_set_operation)()
        return super().generate_sql()


def generate_tables(seed, patient_count=30):
    """Return the rows of each table, as dictionaries."""
    source = random.Random(f"tables/{seed}")
    visits = generate_rows(seed, patient_count)
    people = {
        row["patient_id"]: row | {"death_date": source.choice([None, row["admit_date"]])}
        for row in visits
    }
    drugs = [
        {
            "patient_id": row["patient_id"],
            "visit_id": source.choice([None, row["visit_id"], row["visit_id"], -row["visit_id"]]),
            "start_date": source.choice([None, *[row["admit_date"]] * 9]),
            "concept_id": source.choice([None, *CONCEPT_IDS, *[33] * source.choice([0, 60])]),
            "refills": source.choice([0, 1, 7, 70_000]),
            "route": source.choice([None, "home", "I10", "oral"]),
            "dose": Decimal(source.randint(0, 2000)) / 100,
        }
        for row in visits
        for _ in range(source.choice([0, 0, 1, 3]))
    ]
    tables = {"people": list(people.values()), "visits": visits, "drugs": drugs}
    for name, rows in tables.items():
        missing = source.sample(sorted(people), patient_count // 4)
        tables[name] = [row for row in rows if row["patient_id"] not in missing]
    return tables


def select_patients(tables, is_kept):
    return {name: [r for r in rows if is_kept(r["patient_id"])] for name, rows in tables.items()}


def write_tables(tables, directory, **options):
    batches = {name: [build_batch(rows, SCHEMA.get_table(name))] for name, rows in tables.items()}
    return open_snapshot(directory / write_snapshot(batches, SCHEMA, directory, **options))


def load_database(tables):
    """Return plain DuckDB with the original rows, which have passed through no snapshot."""
    database = duckdb.connect(config={"threads": 1})
    for name, rows in tables.items():
        batch = build_batch(rows, SCHEMA.get_table(name))
        database.register("batch", pyarrow.Table.from_batches([batch]))
        database.execute(f"CREATE TABLE {name} AS FROM batch")
    return database
