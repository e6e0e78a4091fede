"""Templates of SQL for which a rewrite or a binding rule has a precondition.

In a template, «a¦b» stands for one of a and b, and may be nested.
"""

import re

_CHOICE_PATTERN = re.compile("«([^«»]*)»")
_COUNTS = "SELECT visit_type, sex, count(*) * 1000 + sum(age) AS n FROM visits GROUP BY 1, 2"
_COHORTS = """WITH a AS (SELECT DISTINCT patient_id FROM visits WHERE age > 60),
    b AS (SELECT DISTINCT patient_id FROM visits WHERE sex = 'F'),
    c AS (SELECT DISTINCT patient_id FROM visits WHERE discharge_status = 'died'),
    d AS (SELECT DISTINCT patient_id FROM visits WHERE age % 3 = 0)"""
_PAIRS = """visits a «¦LEFT» JOIN visits b ON b.patient_id = a.patient_id AND
    «b.admit_date - a.admit_date BETWEEN 1 AND 90¦b.total_cost > a.total_cost¦a.hba1c = b.hba1c»"""
_FIRST = "«rn = 1¦rn = 1¦rn <> 1¦(rn = 1) IS NOT TRUE¦(rn = 1 OR age > 50)¦if(rn = 1, false, true)»"
_ROW = "(«age // 50¦hba1c¦systolic_bp¦NULL::INT», «systolic_bp¦hba1c¦25¦NULL::INT»)"

# Each must be accepted, and have DuckDB's rows.
ACCEPTED_TEMPLATES = {
    "latest match": """SELECT count(*) FROM visits a WHERE (SELECT b.length_of_stay FROM visits b
        WHERE b.patient_id = a.patient_id AND «b.visit_id <> a.visit_id¦b.age * a.age % 3 > 0¦true»
          AND «b.total_cost >= a.total_cost¦b.admit_date + b.length_of_stay <= a.admit_date»
        ORDER BY «b.admit_date¦year(b.admit_date)» «DESC¦DESC¦ASC», b.visit_id LIMIT 1) > 1""",
    "numbered pairs": f"""WITH pairs AS (SELECT a.patient_id, a.visit_id, a.age,
        row_number() OVER (PARTITION BY a.patient_id, a.visit_id) AS rn FROM {_PAIRS})
        SELECT «{_FIRST}¦age > 50¦age > 50», count(DISTINCT «visit_id¦patient_id»)
          «¦FILTER ({_FIRST})» FROM pairs «¦¦WHERE {_FIRST}» GROUP BY 1""",
    "outer joins": f"""{_COHORTS} SELECT count(«¦DISTINCT»
        coalesce(«a.¦a.¦b.¦»patient_id, «c.patient_id¦d.patient_id¦b.patient_id, c.patient_id»))
        FROM a «FULL¦FULL¦RIGHT¦LEFT» JOIN b USING (patient_id)
        «FULL¦FULL¦LEFT» JOIN c USING (patient_id) «FULL¦LEFT¦RIGHT» JOIN d USING (patient_id)""",
    "mean of decimals": """SELECT «floor(x * 10)¦x >= 6.4¦x = 6.4¦x > 6.4», count(*) FROM
        (SELECT «avg(hba1c) AS x FROM visits WHERE hba1c >= 6.4 GROUP BY patient_id¦avg(hba1c) OVER
        (PARTITION BY patient_id ORDER BY visit_id) AS x FROM visits WHERE hba1c >= 6.4»)
        GROUP BY 1""",
    "mean of doubles": """SELECT sum(n) FROM (SELECT floor(x * «10¦30¦70»), count(*) AS n FROM
        (SELECT avg(hba1c / «1¦3¦7») AS x FROM visits WHERE hba1c >= 6.4 GROUP BY patient_id)
        GROUP BY 1)""",
    "row values": f"""SELECT «{_ROW} «=¦<>¦<¦<=¦>¦>=» {_ROW}¦{_ROW} «¦NOT» IN ({_ROW}, {_ROW})¦
        systolic_bp «¦NOT» IN [0, «NULL¦hba1c¦300»]¦list_contains([300, NULL], systolic_bp)¦
        systolic_bp = ANY([0, NULL])», count(*) FROM visits GROUP BY 1""",
    "types": """SELECT «count_if(round(«age¦systolic_bp», «0 - 1¦1 - 1») // 20 = 2)¦
        count_if(round(total_cost, «-1¦-2¦1»)::VARCHAR LIKE '%.%')¦
        count_if(format('{}', «total_cost¦hba1c * 1.0») LIKE '%.__')¦
        quantile_disc(«age¦length_of_stay», «0.5¦0.8») // 4 * 4¦
        count_if(ascii(diagnosis_code)::DECIMAL(18, 9) > 70)» FROM visits""",
    "large values": """SELECT count_if(
        «floor(x)¦ceil(x)¦trunc(x)¦round(x, -1)¦round(x::BIGINT, -2)»
        «>¦<» x) FROM (SELECT «90000000000000000¦-90000000000000000» + hba1c * 7 AS x
        FROM visits)""",
    "sorted rows": """WITH t AS (FROM visits ORDER BY admit_date «DESC¦ASC», visit_id DESC)
        SELECT sum(x) FROM («SELECT «first¦any_value»(age) AS x FROM t GROUP BY patient_id¦
          SELECT (SELECT age FROM t WHERE t.patient_id = a.patient_id LIMIT 1) AS x
          FROM visits a»)""",
    "count of cells": f"""WITH t AS ({_COUNTS})
        SELECT «sum(n)¦max(n)» / (SELECT count(*) FROM t«¦, t u») FROM t""",
    "mode": """SELECT sum(x) FROM (SELECT mode() WITHIN GROUP
        (ORDER BY «age¦length_of_stay¦systolic_bp») AS x FROM visits GROUP BY patient_id)""",
}
# Likewise, in DuckDB's order.
ORDERED_TEMPLATES = {
    "distinct": """SELECT DISTINCT «visit_type¦upper(visit_type)¦ON (#1) n > 0, visit_type»
        FROM (SELECT visit_type, sum(age) AS n FROM visits GROUP BY 1)
        ORDER BY «n¦-n» «¦DESC» «¦LIMIT 1¦LIMIT 2»""",
    "positions": f"""SELECT «n, sex¦n, *¦-n AS n, visit_type» FROM ({_COUNTS})
        ORDER BY «#1¦#2, #1¦#3 + 0¦1¦(n, sex)» «¦DESC» «¦LIMIT 3»""",
    "sorted input": f"""SELECT n, «row_number() OVER ()¦lag(sex) OVER ()¦ntile(3) OVER ()¦
        «first_value(sex)¦last_value(sex)¦nth_value(sex, 2)¦rank()¦sum(n)» OVER ()¦
        «sum¦min¦count»(n) OVER (ROWS «UNBOUNDED¦1» PRECEDING)»
        FROM ({_COUNTS} ORDER BY «n¦n DESC¦sex, visit_type DESC»)""",
    "first of a sorted input": f"""SELECT «first¦last¦any_value»(visit_type || sex)
        FROM ({_COUNTS} ORDER BY n «¦DESC»)""",
    "equal names": f"""WITH t AS ({_COUNTS}) SELECT n, -n AS n FROM t «UNION ALL¦UNION»
        SELECT n + 0.5, 0.5 - n FROM t ORDER BY «1¦2¦#2» «¦DESC» LIMIT 3""",
    "subtotals": """SELECT coalesce(sex, 'All') AS sex, count(*) AS n FROM visits
        GROUP BY «ROLLUP¦CUBE»(sex)
        ORDER BY «sex IS NULL¦lower(sex)¦sex¦(sex)¦-n¦grouping(sex)» «¦DESC», n «¦LIMIT 2»""",
}
# Each must be refused, or have DuckDB's rows.
REFUSABLE_TEMPLATES = {
    "links in ON": f"""{_COHORTS} SELECT count(*) FROM a JOIN b
        ON «true¦true¦a.patient_id = b.patient_id» «LEFT¦ANTI¦RIGHT¦SEMI¦INNER» JOIN c
        ON c.patient_id = a.patient_id «¦AND «a¦c».patient_id = b.patient_id»
        «¦¦WHERE a.patient_id = b.patient_id»""",
    "correlation in ON": f"""{_COHORTS} SELECT count(*) FROM a WHERE EXISTS (SELECT 1
        FROM «b¦b¦(FROM b WHERE b.patient_id = a.patient_id) b» «LEFT¦ANTI¦RIGHT¦FULL¦INNER» JOIN
        «c¦c¦(FROM c WHERE c.patient_id = a.patient_id) c» ON c.patient_id = b.patient_id
        «¦AND «b¦c».patient_id = a.patient_id» «¦¦WHERE b.patient_id = a.patient_id¦
        WHERE coalesce(b.patient_id, a.patient_id) = a.patient_id»)""",
    "nearest match": """SELECT count(*) FROM «visits ASOF JOIN (VALUES (9), (18), (65)) b(low)¦
        (VALUES (9), (18), (65)) b(low) ASOF JOIN visits» ON age «>=¦<» low""",
    "implicit casts": """WITH t AS (SELECT patient_id, age, total_cost * 1.0825 * 0.937 AS x,
          age + «999¦9999999999» AS y FROM visits)
        SELECT count(*) FROM «t WHERE «x BETWEEN 1 AND «y¦9999999999»¦(x, age) < (y, 1)¦
          x NOT IN (y, age)¦x < ALL (SELECT y FROM t u WHERE u.patient_id = t.patient_id)¦
          y IS DISTINCT FROM x¦CASE y WHEN x THEN false ELSE true END¦
          length(age::VARCHAR) * «4¦4000000000000000000.0» > 5»¦
        (SELECT x FROM t UNION ALL SELECT y FROM t) WHERE x > 1»""",
    "literals": """SELECT count(*) FROM visits WHERE «age < «'inf'¦'50'»::DOUBLE¦admit_date <
        «DATE 'infinity'¦date('infinity')¦TRY_CAST('infinity' AS DATE)¦DATE '2021-1-1'»»""",
    "alias of a column": """SELECT count(*) FROM (SELECT v.age // 10 AS «age¦band», count(*) AS n
        FROM visits v GROUP BY ROLLUP(«age¦1»)) WHERE n > 0.5""",
}


def expand_template(template, source):
    """Return one of the texts that template stands for, chosen by the random generator source."""
    while "«" in template:
        template = _CHOICE_PATTERN.sub(lambda match: source.choice(match[1].split("¦")), template)
    return template
