"""A black-box audit of a Curlew binary under faults."""
