"""Letters with a stroke, which Unicode does not take apart as it does those with an accent."""

STROKED = dict(zip("øØłŁđĐðÐħĦı", "oOlLdDdDhHi", strict=True))
