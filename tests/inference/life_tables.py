"""Life tables that combine each way to compute a time with each way to select the cohort."""

VISITS = "visits v WHERE v.patient_id = p.id"
_DIED = "bool_or(discharge_status = 'died')"
_EVENT = "visit_type = 'inpatient'"
_ENTRY = """entry AS (SELECT patient_id, min(admit_date) AS start FROM visits
    WHERE diagnosis_code LIKE 'I50%' GROUP BY 1)"""
_INDEX = """entry AS (SELECT patient_id, admit_date AS start FROM visits WHERE age >= 18
    QUALIFY row_number() OVER (PARTITION BY patient_id ORDER BY admit_date) = 1)"""
_JOINED = "FROM entry JOIN visits USING (patient_id)"

# The CTEs of each, of which `p` has id, start, days and died.
FOLLOW_UPS = {
    "last visit": f"""p AS (SELECT patient_id AS id, min(admit_date) AS start,
        max(admit_date) - start AS days, {_DIED} AS died FROM visits GROUP BY 1)""",
    "event or last visit": f"""p AS (SELECT patient_id AS id, min(admit_date) AS start,
        coalesce(min(admit_date) FILTER ({_EVENT}), max(admit_date)) - start AS days,
        bool_or({_EVENT}) AS died FROM visits GROUP BY 1)""",
    "entry": f"""{_ENTRY}, p AS (SELECT patient_id AS id, start, {_DIED} AS died,
        date_diff('day', start, max(admit_date)) AS days {_JOINED}
        WHERE admit_date >= start GROUP BY ALL)""",
    "index visit": f"""{_INDEX}, p AS (SELECT patient_id AS id, start, {_DIED} AS died,
        max(admit_date - start) AS days {_JOINED} WHERE admit_date >= start GROUP BY ALL)""",
    "window of dates": f"""{_ENTRY}, p AS (SELECT patient_id AS id, start, {_DIED} AS died,
        max(admit_date) - start AS days {_JOINED}
        WHERE admit_date BETWEEN start AND start + 1825 GROUP BY ALL)""",
    "window of differences": f"""{_INDEX}, p AS (SELECT patient_id AS id, start, {_DIED} AS died,
        max(admit_date - start) AS days {_JOINED}
        WHERE admit_date - start BETWEEN 0 AND 1825 GROUP BY ALL)""",
    "study end": f"""p AS (SELECT patient_id AS id, min(admit_date) AS start,
        least(max(admit_date), DATE '2024-12-31', start + 1825) - start AS days, {_DIED} AS died
        FROM visits WHERE admit_date <= DATE '2025-12-31' GROUP BY 1)""",
    "left join": f"""{_ENTRY}, p AS (SELECT e.patient_id AS id, start, count(r.visit_id) > 0 died,
        coalesce(min(r.admit_date), DATE '2030-12-31') - start AS days FROM entry e
        LEFT JOIN visits r ON r.patient_id = e.patient_id AND r.admit_date > start AND r.{_EVENT}
        GROUP BY ALL)""",
    "subquery": f"""{_INDEX}, p AS (SELECT patient_id AS id, start, start < DATE '2020-01-01' died,
        (SELECT max(admit_date) FROM visits r WHERE r.patient_id = e.patient_id) - start AS days
        FROM entry e)""",
    "window function": """p AS (SELECT DISTINCT ON (patient_id) patient_id AS id, age > 80 AS died,
        admit_date AS start, max(admit_date) OVER (PARTITION BY patient_id) - admit_date AS days
        FROM visits ORDER BY patient_id, admit_date)""",
    "last row of a window": f"""{_ENTRY}, p AS (SELECT patient_id AS id, start, age > 90 AS died,
        admit_date - start AS days {_JOINED} WHERE admit_date <= start + 1825
        QUALIFY row_number() OVER (PARTITION BY patient_id ORDER BY admit_date DESC) = 1)""",
    "last discharge": f"""{_ENTRY}, p AS (SELECT patient_id AS id, start, {_DIED} AS died,
        max(admit_date + length_of_stay) - start AS days {_JOINED} GROUP BY ALL)""",
    "union": f"""{_ENTRY}, events AS (
        SELECT patient_id, admit_date AS day FROM visits WHERE {_EVENT}
        UNION ALL SELECT patient_id, admit_date FROM visits WHERE discharge_status = 'died'),
        p AS (SELECT e.patient_id AS id, start, min(day) IS NOT NULL AS died,
        coalesce(min(day), DATE '2030-12-31') - start AS days FROM entry e
        LEFT JOIN events ON events.patient_id = e.patient_id AND day > start GROUP BY ALL)""",
    "lead": """p AS (SELECT patient_id AS id, admit_date AS start, age > 90 AS died,
        coalesce(lead(admit_date) OVER w, DATE '2030-12-31') - admit_date AS days FROM visits
        WINDOW w AS (PARTITION BY patient_id ORDER BY admit_date)
        QUALIFY row_number() OVER w = 1)""",
    "last row": f"""{_ENTRY}, p AS (SELECT patient_id AS id, start, admit_date - start AS days,
        discharge_status = 'died' AS died {_JOINED}
        QUALIFY row_number() OVER (PARTITION BY patient_id ORDER BY admit_date DESC) = 1)""",
}

_PAIRS = "FROM visits v JOIN p q ON v.patient_id = q.id"
# Each drops every patient who has a visit about 900 days after her start.
LIMITS = [
    f"WHERE NOT EXISTS (FROM {VISITS} AND v.admit_date > start + 900)",
    f"WHERE NOT EXISTS (FROM {VISITS} AND v.admit_date - start >= $horizon)",
    f"WHERE NOT EXISTS (FROM {VISITS} AND v.admit_date > start + INTERVAL 2 YEAR)",
    f"WHERE NOT EXISTS (FROM {VISITS} AND date_diff('month', start, v.admit_date) > 30)",
    f"WHERE NOT EXISTS (FROM {VISITS} AND date_sub('year', start, v.admit_date) > 2)",
    f"WHERE NOT EXISTS (FROM {VISITS} AND (v.admit_date - start) / 365.25 > 2.5)",
    f"WHERE id NOT IN (SELECT id {_PAIRS} WHERE v.admit_date > q.start + 900)",
    "ANTI JOIN visits v ON v.patient_id = id AND v.admit_date > start + 900",
    "LEFT JOIN visits v ON v.patient_id = id AND v.admit_date > start + 900 WHERE visit_id IS NULL",
    f"WHERE (SELECT count(*) FROM {VISITS} AND v.admit_date > start + 900) = 0",
    f"WHERE (SELECT max(admit_date) FROM {VISITS}) <= start + 900",
    f"WHERE start + 900 >= ALL (SELECT admit_date FROM {VISITS})",
    f"WHERE id IN (SELECT id FROM p EXCEPT SELECT id {_PAIRS} WHERE admit_date > start + 900)",
    *(
        f"JOIN (SELECT id {_PAIRS} GROUP BY id HAVING {test}) USING (id)"
        for test in (
            "bool_and(admit_date <= start + 900)",
            "NOT bool_or(admit_date > start + 900)",
            "count_if(admit_date > start + 900) = 0",
            "count_if(admit_date <= start + 900) = count(*)",
            "sum(CASE WHEN admit_date > start + 900 THEN 1 ELSE 0 END) = 0",
            "max(admit_date - start) < 900",
            "max(admit_date) - min(admit_date) < 900",
            "min(admit_date) FILTER (admit_date > start + 900) IS NULL",
        )
    ),
    f"""WHERE CASE WHEN EXISTS (FROM {VISITS} AND v.admit_date > start + 900) THEN 'long stay'
        ELSE 'other' END NOT LIKE 'long%'""",
    "WHERE days < 900",
    f"WHERE NOT EXISTS (FROM {VISITS} AND abs(v.admit_date - start) > 900)",
    f"WHERE NOT EXISTS (FROM {VISITS} AND date_trunc('month', v.admit_date) > start + 900)",
    "WHERE if(days < 900, 'included', 'excluded: long') NOT LIKE 'excluded%'",
    # These drop only some of those patients, or by an operation whose direction is not known.
    f"WHERE died OR NOT EXISTS (FROM {VISITS} AND v.admit_date > start + 900)",
    f"WHERE NOT EXISTS (FROM {VISITS} AND v.admit_date - start BETWEEN 900 AND 1800)",
    f"WHERE NOT EXISTS (FROM {VISITS} AND v.admit_date > start + 900 AND age > 0)",
    f"WHERE NOT EXISTS (FROM {VISITS} AND strftime(v.admit_date, '%Y') > '2022')",
    f"WHERE (SELECT count(*) FROM {VISITS} AND v.admit_date > start + 900) < 3",
    f"WHERE (SELECT avg(v.admit_date - start) FROM {VISITS}) < 400",
    f"""WHERE id NOT IN (SELECT id {_PAIRS} WHERE admit_date > start + 900
        UNION SELECT patient_id FROM visits WHERE age < 18)""",
    """ANTI JOIN (SELECT DISTINCT patient_id, year(admit_date) AS y FROM visits)
        ON patient_id = id AND y > 2021""",
    "WHERE days % 1000 = days",
    "WHERE exp(-days / 365) > 0.1",
]

# None drops a patient because her time is later.
CRITERIA = [
    "",
    "WHERE days > 0",
    "WHERE days BETWEEN 30 AND 36500",
    "WHERE start BETWEEN DATE '2018-01-01' AND DATE '2020-12-31'",
    "WHERE start <= DATE '2030-12-31' - 365",
    "WHERE died OR days >= 365",
    "WHERE if(days < 30, 'excluded: short', 'included') NOT LIKE 'excluded%'",
    "WHERE upper(if(days < 30, 'short', 'long')) = 'LONG'",
    "WHERE regexp_matches(if(days < 30, 'short', 'long'), '^l')",
    f"WHERE EXISTS (FROM {VISITS} AND v.admit_date > start + 30)",
    f"WHERE EXISTS (FROM {VISITS} AND v.admit_date <= start - 365)",
    f"WHERE EXISTS (FROM {VISITS} AND v.admit_date BETWEEN start AND start + 30 AND age > 50)",
    f"WHERE NOT EXISTS (FROM {VISITS} AND v.admit_date < start)",
    f"WHERE NOT EXISTS (FROM {VISITS} AND v.admit_date BETWEEN start - 365 AND start - 1)",
    f"WHERE NOT EXISTS (FROM {VISITS} AND v.admit_date <= start + 30 AND {_EVENT})",
    f"WHERE NOT EXISTS (FROM {VISITS} AND diagnosis_code LIKE 'C%')",
    f"WHERE NOT EXISTS (FROM {VISITS} AND v.admit_date > start + 36500)",
    f"WHERE NOT EXISTS (FROM {VISITS} AND v.admit_date > DATE '2030-12-31')",
    f"""WHERE start >= DATE '2021-01-01'
        AND NOT EXISTS (FROM {VISITS} AND v.admit_date > start + 3660)""",
    f"WHERE (SELECT count(*) FROM {VISITS}) >= 2",
    f"WHERE (SELECT min(admit_date) FROM {VISITS}) <= start - $horizon",
    f"WHERE (SELECT max(admit_date) FROM {VISITS}) >= start + $horizon",
    f"WHERE (SELECT min(age) FROM {VISITS}) BETWEEN 18 AND 65",
    "LEFT JOIN (SELECT patient_id AS id FROM visits WHERE age < 18 GROUP BY 1) USING (id)",
    f"JOIN (SELECT id {_PAIRS} GROUP BY id HAVING bool_or(admit_date < start + 900)) USING (id)",
    *(
        f"WHERE NOT EXISTS (FROM {VISITS} AND diagnosis_code LIKE 'C%' AND {period})"
        for period in (
            "admit_date BETWEEN start - INTERVAL 1 YEAR AND start",
            "admit_date BETWEEN start - $horizon AND start",
            "date_diff('month', admit_date, start) BETWEEN 1 AND 12",
            "year(admit_date) = year(start) - 1",
            "abs(admit_date - start) <= 30",
            "admit_date < start AND admit_date + length_of_stay >= start - 30",
        )
    ),
    f"WHERE year(start) = 2019 AND NOT EXISTS (FROM {VISITS} AND year(admit_date) IN (2016, 2018))",
    f"WHERE (SELECT arg_max(hba1c, admit_date) FROM {VISITS} AND admit_date <= start) < 9",
    f"WHERE (SELECT avg(hba1c) FROM {VISITS} AND admit_date BETWEEN start - 365 AND start) < 9",
    f"WHERE (SELECT arg_min(age, admit_date) FROM {VISITS} AND admit_date >= start) < 80",
    "JOIN visits v ON v.patient_id = id AND v.admit_date = start + days::INT",
    "WHERE days NOT IN (0, 1)",
    "WHERE coalesce(CASE WHEN days < 30 THEN 1 END, 0) = 0",
]

_EVENTS = f"{_ENTRY}, p AS (SELECT patient_id AS id, true AS died, {{}} GROUP BY patient_id, start)"
_WINDOW = f"{_EVENT} AND admit_date BETWEEN start + 1 AND start + 365"
_STAYS = """p AS (SELECT patient_id AS id, bool_or(age > 90) AS died,
    arg_min(length_of_stay, admit_date) * 10 AS days FROM visits GROUP BY 1 HAVING {})"""
_ORIGIN = """p AS (SELECT patient_id AS id, bool_or(age > 90) AS died,
    max(admit_date - DATE '2016-01-01') AS days FROM visits
    WHERE admit_date BETWEEN DATE '2016-01-01' AND DATE '2022-12-31' GROUP BY 1)"""
_NEXT_VISIT = f"""{_ENTRY}, p AS (SELECT e.patient_id AS id, start, r.visit_id IS NOT NULL AS died,
    coalesce(r.admit_date, DATE '2030-12-31') - start AS days FROM entry e
    ASOF LEFT JOIN visits r ON r.patient_id = e.patient_id AND r.admit_date > start)"""
_LAST_DATE = f"""p AS (SELECT patient_id AS id, min(admit_date) AS start, max(admit_date) AS last,
    last - start AS days, {_DIED} AS died FROM visits GROUP BY 1)"""
_EXITS = "discharge_status IN ('died', 'transfer')"
_EXIT_LIST = "JOIN (VALUES ('died'), ('transfer')) x(discharge_status) USING (discharge_status)"
_DEATHS = """q AS (SELECT patient_id AS id, min(admit_date) AS start, max(admit_date) AS last,
    min(admit_date) FILTER (discharge_status = 'died') AS death FROM visits GROUP BY 1)"""
LAST_VISIT = f"{_DEATHS}, p AS (SELECT *, last - start AS days, death IS NOT NULL AS died FROM q)"
STUDY_END = f"""{_DEATHS}, p AS (SELECT *, coalesce(death <= DATE '2023-12-31', false) AS died,
    least(coalesce(death, last), DATE '2023-12-31') - start AS days FROM q)"""
_OUTER_FILTER = FOLLOW_UPS["left join"].replace(
    "GROUP BY ALL", "WHERE r.admit_date IS NULL OR {} GROUP BY ALL"
)

# The CTEs and the clause of further tables.
OTHER_LIMITS = [
    (_LAST_DATE, "JOIN (VALUES (2018), (2019), (2020)) y(y) ON y = year(last)"),
    (_OUTER_FILTER.format("r.admit_date <= start + 900"), ""),
    (LAST_VISIT, "WHERE death IS NULL OR death <= DATE '2020-12-31'"),
    (LAST_VISIT, "WHERE death <= start + 1095"),
    (
        LAST_VISIT,
        f"WHERE EXISTS (FROM {VISITS} AND discharge_status = 'died' AND admit_date <= start + 900)",
    ),
    # A death after the study's end comes before these times.
    (STUDY_END, "WHERE year(start) = 2018 AND (died OR days >= 2000)"),
    (STUDY_END, "WHERE died OR days >= 30"),
    (_LAST_DATE, f"WHERE NOT EXISTS (FROM {VISITS} AND year(admit_date) = 2020)"),
    *(
        (_EVENTS.format(f"{time} AS days {_JOINED} {rows}"), "")
        for time, rows in (
            ("max(admit_date) - start", f"WHERE {_EXITS} AND admit_date < start + 900"),
            ("max(admit_date) - start", f"WHERE {_EXITS} AND year(admit_date) <= 2020"),
            ("min(admit_date) - start", f"WHERE {_EXITS} AND admit_date <= DATE '2020-12-31'"),
            ("max(admit_date) - start", "WHERE admit_date > start AND admit_date < start + 900"),
            ("max(admit_date - start)", f"{_EXIT_LIST} WHERE admit_date - start < 900"),
        )
    ),
    *(
        (_LAST_DATE.replace("last - start", time), "WHERE last <= DATE '2020-12-31'")
        for time in (
            "sqrt(last - start)::INT * 30",
            "(last - start) // $horizon",
            "last - start - (last - start) % 30",
            "last + arg_max(length_of_stay, admit_date) - start",
            "date_diff('quarter', start, last)",
        )
    ),
    (_LAST_DATE, "WHERE year(start) = 2018 AND last <= DATE '2020-12-31'"),
    (_LAST_DATE, "WHERE year(last) <= 2020"),
    (_LAST_DATE, f"WHERE NOT EXISTS (FROM {VISITS} AND admit_date > DATE '2020-12-31')"),
    (_LAST_DATE, f"WHERE NOT EXISTS (FROM {VISITS} AND admit_date > DATE '2029-12-31')"),
    # A patient whose last row is later has no row within these windows.
    *(
        (FOLLOW_UPS[name].replace(" WHERE admit_date", f" WHERE {test} AND admit_date"), "")
        for name in ("window of differences", "last row of a window")
        for test in (_EXITS, "admit_date > start")
    ),
    (
        f"exits AS (FROM visits WHERE {_EXITS}), "
        + FOLLOW_UPS["window of differences"].replace("JOIN visits", "JOIN exits"),
        "",
    ),
    (
        """l AS (SELECT patient_id, max(admit_date) AS last FROM visits GROUP BY 1),
        p AS (SELECT bool_or(age > 90) AS died, max(last - admit_date) AS days
        FROM visits JOIN l USING (patient_id) WHERE last - admit_date < 900 GROUP BY patient_id)""",
        "",
    ),
    (_EVENTS.format(f"min(admit_date) - start AS days {_JOINED} WHERE {_WINDOW}"), ""),
    (
        _EVENTS.format(f"min(admit_date) FILTER ({_WINDOW}) - start AS days {_JOINED}"),
        "WHERE days > 0",
    ),
    (
        FOLLOW_UPS["left join"],
        f"WHERE EXISTS (FROM {VISITS} AND {_EVENT} AND admit_date > start"
        " AND admit_date < start + 9)",
    ),
    (_NEXT_VISIT, LIMITS[0]),
    (_STAYS.format("max(length_of_stay) < 30"), ""),
    (_STAYS.format("count_if(length_of_stay >= 30) = 0"), ""),
    (_STAYS.format("true"), f"WHERE NOT EXISTS (FROM {VISITS} AND length_of_stay >= 30)"),
    (_ORIGIN, f"WHERE NOT EXISTS (FROM {VISITS} AND admit_date > DATE '2019-12-31')"),
    (
        """p AS (SELECT patient_id AS id, bool_or(age > 90) AS died,
        max(age - length_of_stay) AS days
        FROM visits WHERE age - length_of_stay BETWEEN 0 AND 30 GROUP BY 1)""",
        "",
    ),
    (
        "p0 AS (SELECT patient_id AS id, true AS died, max(length_of_stay) AS days, 0 AS flag "
        "FROM visits GROUP BY 1), p AS (SELECT * REPLACE ((days < 9)::INT AS flag) FROM p0)",
        "WHERE flag = 1",
    ),
]
OTHER_CRITERIA = [
    (_LAST_DATE, "JOIN (VALUES (2018), (2019), (2020)) y(y) ON y = year(start)"),
    (_OUTER_FILTER.format("r.admit_date > start + 30"), ""),
    (_OUTER_FILTER.format("r.age > 17"), ""),
    (LAST_VISIT, "WHERE death IS NULL OR death > start + 30"),
    (STUDY_END, "WHERE year(start) = 2018 AND (died OR days >= 30)"),
    (STUDY_END, "WHERE start <= DATE '2023-12-31' AND (died OR days > 0)"),
    (FOLLOW_UPS["study end"], "WHERE days <> 0"),
    # Some values of the parameter leave no start.
    (_LAST_DATE, "WHERE start + $horizon < DATE '2016-01-01'"),
    (_LAST_DATE, "WHERE year(start) = 2018 AND last >= DATE '2019-01-01'"),
    (_LAST_DATE, f"WHERE EXISTS (FROM {VISITS} AND year(admit_date) = 2020)"),
    (
        _EVENTS.format(
            f"coalesce(min(admit_date) FILTER ({_WINDOW}) - start, 365) AS days {_JOINED}"
        ),
        "",
    ),
    (
        _EVENTS.format(
            f"coalesce(min(admit_date) FILTER ({_EVENT}), start + 365) - start AS days {_JOINED} "
            "WHERE admit_date BETWEEN start AND start + 365"
        ),
        "",
    ),
    (
        _EVENTS.format(
            f"least(max(admit_date), min(admit_date) FILTER ({_WINDOW}) + 900) - start AS days "
            f"{_JOINED}"
        )[:-1]
        + f" HAVING count_if({_WINDOW}) > 0)",
        "",
    ),
    *(
        (
            _EVENTS.format(f"{end} - start AS days {_JOINED}")[:-1]
            + f" HAVING count_if({_WINDOW}) > 0)",
            "",
        )
        for end in (
            f"greatest(max(admit_date), min(admit_date) FILTER ({_WINDOW}))",
            f"coalesce(max(admit_date), min(admit_date) FILTER ({_WINDOW}))",
        )
    ),
    (_NEXT_VISIT, "WHERE days > 30"),
    (FOLLOW_UPS["event or last visit"], "WHERE NOT died"),
    (_STAYS.format("min(length_of_stay) < 30"), ""),
    (_STAYS.format("count_if(length_of_stay > 0) = count(*)"), ""),
    (_STAYS.format("sum(CASE WHEN length_of_stay < 3 THEN 1 ELSE 0 END) > 0"), ""),
    (_STAYS.format("avg((length_of_stay < 3)::INT) > 0"), ""),
    (_STAYS.format("max(length_of_stay) > 1 AND max(length_of_stay) <= 365"), ""),
    (_STAYS.format("max(length_of_stay) FILTER (age < 18) < 30"), ""),
    (_ORIGIN, ""),
    (_ORIGIN, f"WHERE NOT EXISTS (FROM {VISITS} AND admit_date < DATE '2016-01-01')"),
    (
        "p0 AS (SELECT patient_id AS id, true AS died, max(length_of_stay) AS days, max(age) AS x "
        "FROM visits GROUP BY 1), p AS (SELECT * REPLACE (x AS days) FROM p0 WHERE days < 9)",
        "",
    ),
]


def build_request_source(ctes, clause):
    """Return a request whose result has the time t, the events d and the total n."""
    sql = f"""WITH {ctes} SELECT least(days // 365, 5) AS t, count(*) AS n, count_if(died) AS d
        FROM p {clause} GROUP BY 1"""
    horizon = {"horizon": {"type": "int", "min": 30, "max": 900}} if "$horizon" in sql else {}
    source = {"title": "t", "purpose": "p", "datasets": ["a/visits"], "epsilon": 1, "max_runs": 1}
    sections = {"keys": {"t": {"min": 0, "max": 5}}, "parameters": horizon}
    return source | sections | {"sql": sql, "max_rows_per_patient": 1}
