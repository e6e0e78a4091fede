# Overflow is refused from the public ranges

`total_cost * total_cost * age` was NULL for the largest costs, so they silently left a sum. An error at run time would reveal
a row, so the compiler decides. Promotion to doubles was rejected for written arithmetic, since it changes `//`, `%` and keys.
It is used inside a variance, whose result is a double anyway.

One patient's counts and sums have no public range, and taking them as unbounded would refuse every `sum`. They are checked for
4,096 rows at the end of their range. That accepts `sum(total_cost * age)` and refuses `sum(total_cost * total_cost)`.
More rows near that end, or a value without a range, such as a parsed text or a quotient, can still overflow to NULL.

## Which remaining cases can give a wrong number

| Case | Finding | Decision |
|---|---|---|
| One patient's sum, mean or variance of doubles | Summed as 64-bit integers, so NULL from 9.2e18 on, and the check skipped doubles. The standard deviation of platelet counts per litre (2.5e11, squared) was NULL for every patient. So was the `::DOUBLE` that the refusal advises | Fixed: up to three more limbs of 46 bits, as many as the public range needs. Each costs one more sum |
| `exp(age)::BIGINT`, `power(2, age)::BIGINT` | The estimate was the argument's magnitude, so older patients silently became NULL | Refused, from the inferred range |
| More than 4,096 rows near the end of the range | In OMOP it takes 9,223 measurements near 1e12 for one patient. She moves a total by at most the sensitivity, which is the noise's scale at epsilon 1 | [Narrowed later](bugs/wide-sums-and-tiny-variances.md). Checking 100,000 rows would refuse `sum(value_as_number)` |
| A parsed text, or a quotient by less than 1, in a product | It needs operands of about 10 digits each | Unchanged. Taking 19 digits would refuse `sum(code::INT)` |
