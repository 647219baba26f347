"""Times the questions of auditors and dashboards in SQL, and checks their answers against DuckDB."""
