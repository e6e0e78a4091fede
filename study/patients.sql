-- One row for each new user, with her covariates and up to 360 days of follow-up.
WITH histories AS (
    SELECT u.person_id, u.cohort_start_date, u.cohort_end_date,
           year(u.cohort_start_date) - p.year_of_birth AS age,
           p.gender_concept_id = 8532 AS female,
           EXISTS (SELECT 1 FROM drug_exposure d
                   WHERE d.person_id = u.person_id AND d.drug_concept_id = 1560171
                     AND d.drug_exposure_start_date = u.cohort_start_date) AS takes_glipizide,
           EXISTS (SELECT 1 FROM visit_occurrence v
                   WHERE v.person_id = u.person_id AND v.visit_concept_id = 9201
                     AND v.visit_start_date <= u.cohort_start_date) AS prior_admission,
           (SELECT MIN(v.visit_start_date) FROM visit_occurrence v
            WHERE v.person_id = u.person_id AND v.visit_concept_id = 9201
              AND v.visit_start_date > u.cohort_start_date) AS admission_date
    FROM new_users u JOIN person p USING (person_id)
)
SELECT person_id, age, female, prior_admission,
       IF(takes_glipizide, 'glipizide', 'metformin') AS drug,
       GREATEST(LEAST(LEAST(admission_date, cohort_end_date) - cohort_start_date, 360), 1) AS days,
       (days + 29) // 30 AS month,
       COALESCE(admission_date <= LEAST(cohort_end_date, cohort_start_date + 360), FALSE) AS admitted
FROM histories
