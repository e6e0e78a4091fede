-- One row for each new user, with her covariates on the first day and her next admission.
SELECT u.person_id, u.cohort_start_date AS start_day, u.cohort_end_date AS end_day,
       year(u.cohort_start_date) - p.year_of_birth AS age,
       p.gender_concept_id = 8532 AS female,
       EXISTS (SELECT 1 FROM drug_exposure d
               WHERE d.person_id = u.person_id AND d.drug_concept_id = 1560171
                 AND d.drug_exposure_start_date = u.cohort_start_date) AS glipizide,
       EXISTS (SELECT 1 FROM visit_occurrence v
               WHERE v.person_id = u.person_id AND v.visit_concept_id = 9201
                 AND v.visit_start_date <= u.cohort_start_date) AS prior_admission,
       (SELECT MIN(v.visit_start_date) FROM visit_occurrence v
        WHERE v.person_id = u.person_id AND v.visit_concept_id = 9201
          AND v.visit_start_date > u.cohort_start_date) AS admission_day
FROM new_users u JOIN person p USING (person_id)
