from riverbend.privacy.omissions import noise_partial


def noise_omitted_count(release, count, epsilon, key):
    return noise_partial(release, [0] * release.value_count + [count], epsilon, key)[1]
