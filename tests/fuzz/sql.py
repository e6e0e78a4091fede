"""The SQL checker returns a plan or raises InvalidRequestError, whatever the text."""

import re

from msgspec.structs import replace

from riverbend.model.release import validate_release
from riverbend.model.request_file import load_request_draft, validate_draft
from riverbend.protocol.documents import RequestDocument
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from riverbend.system.errors import InvalidRequestError
from tests.fuzz.corpus import PATHS
from tests.fuzz.mutation import mutate_value
from tests.query.harness import make_statistic
from tests.query.test_sql_refusals import list_valid_queries

TOKEN_PATTERN = re.compile(r"'[^']*'|\$?\w+(?:\.\d+)?|::|<=|>=|<>|!=|//|\|\||--.*|\S")
DRAFTS = [load_request_draft(path) for path in PATHS]
DRAFTS += [replace(DRAFTS[0], statistic=make_statistic(sql)) for sql in list_valid_queries()]
TOKEN_LISTS = [
    [token for token in TOKEN_PATTERN.findall(draft.statistic.sql) if not token.startswith("--")]
    for draft in DRAFTS
]
TOKENS = sorted({token for tokens in TOKEN_LISTS for token in tokens})
NUMBERS = ["0", "-1", "1e308", "1e999", "1e-400", "9" * 19, "9" * 40, "9" * 5000, "0." + "1" * 40]
NUMBERS += ["2147483648", "-9223372036854775808", "9223372036854775807", "99999", "0x10", "1_0"]
NUMBERS += ["NULL", "'nan'::DOUBLE", "1e999999999", "0.0", "TRUE", "[]", "()", "[NULL]", "$1", "?"]
STRINGS = ["''", "'%'", "'\\'", "'('", "'(a*)*b'", "'a{1000}{1000}'", "'%999999999d'", "'{:9999}'"]
STRINGS += ["'0001-01-01'", "'9999-12-31'", "'infinity'", "'99999999999 years'", "'\u00df'", "NULL"]
STRINGS += ["'" + "%a" * 500 + "'", "'" + "x" * 5000 + "'", "'1e999999999'", "'\u0663'", "E'\\x00'"]
# Each is applied to its own result. Those with two placeholders in one alias grow exponentially.
EXPRESSION_WRAPPERS = [
    *("({})", "- {}", "NOT {}", "{} + 1", "{} * 9", "{} ** 9", "{} || 'a'", "{}::INT", "{}[1]"),
    *("abs({})", "coalesce({}, 1)", "nullif({}, 1)", "round({}, 1)", "sign({})", "[{}]", "{} = 1"),
    *("CASE WHEN true THEN {} END", "CASE {} WHEN 1 THEN 2 WHEN 2 THEN 1 END", "(SELECT {})"),
    *("{} IS NULL", "({} BETWEEN 0 AND 1)::INT", "({} IN (1, age))::INT", "{} AND true", "{}.a"),
    *("replace({}, 'a', 'aaaa')", "lpad({}, 4000, 'a')", "{} + INTERVAL 1 MONTH", "({}, 1)"),
    *("date_trunc('week', {})", "last_day({})", "x -> {}", "INTERVAL ({}) DAY", "sum({}) OVER ()"),
    *("{{'a': {}}}", "CAST({} AS DECIMAL(18, 3))", "greatest({}, age)", "DATE {}", "ARRAY[{}]"),
]
QUERY_WRAPPERS = [
    *("({})", "SELECT * FROM ({})", "WITH t AS ({}) FROM t", "{} UNION ALL SELECT 1"),
    *("WITH t AS ({}) FROM t UNION ALL FROM t", "WITH t AS ({}) SELECT a.* FROM t a, t b"),
    *(
        "SELECT 1 WHERE EXISTS ({})",
        "FROM ({}) ORDER BY ALL LIMIT 5",
        "SELECT DISTINCT * FROM ({})",
    ),
]
ALIAS_STEPS = ["{0} + {0}", "{0} * {0}", "{0} || {0}", "if({0} > 1, {0}, 0)", "least({0}, {0} + 1)"]
DEPTHS = [1, 1, 1, 2, 5, 15, 30, 120, 1000, 15_000]


def wrap_repeatedly(text, wrappers, rng):
    choices = rng.sample(wrappers, rng.choice([1, 1, 2]))
    for depth in range(rng.choice(DEPTHS)):
        if len(text) > 60_000:
            break
        text = choices[depth % len(choices)].format(text)
    return text


def generate_alias_chain(rng):
    step, depth = rng.choice(ALIAS_STEPS), rng.choice([3, 10, 20, 60, 500])
    first = rng.choice(["age", "2", "1.5", "'a'", "diagnosis_code"])
    items = [f"{first} AS a0"] + [f"{step.format(f'a{n}')} AS a{n + 1}" for n in range(depth)]
    outer = rng.choice(["sum({0})", "count({0})", "{0}, count(*)"]).format(f"a{depth}")
    return f"SELECT {outer} FROM (SELECT {', '.join(items)} FROM visits) GROUP BY ALL"


def mutate_tokens(tokens, rng):
    index, choice = rng.randrange(len(tokens)), rng.random()
    literal_indexes = [n for n, token in enumerate(tokens) if token[:1] in "'0123456789$"]
    if choice < 0.3 and literal_indexes:
        index = rng.choice(literal_indexes)
        tokens[index] = rng.choice(STRINGS if tokens[index].startswith("'") else NUMBERS)
    elif choice < 0.5:
        index = rng.choice([*literal_indexes, index, index])
        tokens[index] = wrap_repeatedly(tokens[index], EXPRESSION_WRAPPERS, rng)
    elif choice < 0.7:
        tokens[index] = rng.choice([*rng.sample(TOKENS, 3), rng.choice(tokens)])
    elif choice < 0.8:
        tokens[index : index + rng.randint(1, 4)] = [""]
    elif choice < 0.87:
        tokens[index:index] = tokens[index : index + rng.randint(1, 8)] * rng.choice(DEPTHS[:-1])
    else:
        donor = rng.choice(TOKEN_LISTS)
        start = rng.randrange(len(donor))
        tokens[index : index + rng.randrange(4)] = donor[start : start + rng.randint(1, 8)]


def generate_draft(rng):
    index, choice = rng.randrange(len(DRAFTS)), rng.random()
    draft, tokens = DRAFTS[index], list(TOKEN_LISTS[index])
    if choice < 0.1:
        draft = DRAFTS[rng.randrange(len(PATHS))]
        return replace(draft, statistic=mutate_value(draft.statistic, rng))
    if choice < 0.12:
        sql = generate_alias_chain(rng)
    elif choice < 0.17:
        sql = wrap_repeatedly(" ".join(tokens).rstrip(";"), QUERY_WRAPPERS, rng)
    else:
        for _ in range(rng.choice([1, 1, 1, 2, 3])):
            mutate_tokens(tokens, rng)
        sql = " ".join(tokens)
    return replace(draft, statistic=replace(draft.statistic, sql=sql))


def run_case(rng):
    draft = generate_draft(rng)
    try:
        draft = decode(encode(draft), type(draft))
        validate_draft(draft)
        plan = compile_statistic(draft.statistic, load_default_schema())
    except InvalidRequestError as error:
        assert len(str(error)) < 5000, f"the refusal has {len(str(error))} characters"
        return ["refused"]
    # The hub must accept the document, and an owner requires the decoded release to equal its own.
    document = RequestDocument(author="rika", draft=draft, release=plan.release, columns_read=())
    assert decode(encode(document), RequestDocument).release == plan.release
    validate_release(plan.release)
    return ["accepted"]
