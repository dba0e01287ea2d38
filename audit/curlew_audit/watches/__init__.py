"""The audit of live queries."""
