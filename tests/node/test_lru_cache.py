"""The order and the limit of eviction."""

from riverbend.system.caches import LruCache


def list_cached_keys(cache):
    return [key for key in "abcd" if key in cache]


def test_least_recently_used_values_are_evicted_by_size():
    cache = LruCache(10)
    for key in "abca":
        assert cache.store_value(key, key.upper(), 3) == key.upper()
    assert list_cached_keys(cache) == ["a", "b", "c"]
    assert cache.find_value("b") == "B"
    cache.store_value("d", "D", 7)
    assert list_cached_keys(cache) == ["b", "d"]
    assert cache.find_value("a") is None


def test_oversized_value_stays_until_the_next_is_stored():
    cache = LruCache(2)
    cache.store_value("a", "A")
    cache.store_value("b", "B", 100)
    assert list_cached_keys(cache) == ["b"]
    for key in "cd":
        cache.store_value(key, key.upper())
    assert list_cached_keys(cache) == ["c", "d"]
