-- PostgreSQL's system tables, over the three that mod.rs fills in. Those that have no rows here are listed in empty.rs.
-- OID 10 is the owner of everything, 11 is pg_catalog and 2200 is public.

CREATE VIEW pg_catalog.pg_namespace AS
SELECT oid, nspname, 10 AS nspowner, NULL AS nspacl
FROM (VALUES (11, 'pg_catalog'), (2200, 'public'), (13000, 'information_schema')) AS schemas (oid, nspname);

CREATE VIEW pg_catalog.pg_class AS
SELECT table_oid AS oid, table_name AS relname, 2200 AS relnamespace, 0 AS reltype, 0 AS reloftype, 10 AS relowner,
    0 AS relam, 0 AS relfilenode, 0 AS reltablespace, 0 AS relpages, -1 AS reltuples, 0 AS reltoastrelid,
    false AS relhasindex, false AS relisshared, 'p' AS relpersistence, 'r' AS relkind, width AS relnatts,
    0 AS relchecks, false AS relhasrules, false AS relhastriggers, false AS relhassubclass, false AS relrowsecurity,
    false AS relforcerowsecurity, true AS relispopulated, 'd' AS relreplident, false AS relispartition,
    NULL AS relacl, NULL AS reloptions, NULL AS relpartbound
FROM pg_catalog.base_columns WHERE nth = 1;

CREATE VIEW pg_catalog.pg_attribute AS
SELECT table_oid AS attrelid, column_name AS attname, type_oid AS atttypid, -1 AS attstattarget, type_size AS attlen,
    nth AS attnum, 0 AS attndims, -1 AS atttypmod, 'p' AS attstorage, '' AS attcompression, false AS attnotnull,
    false AS atthasdef, '' AS attidentity, '' AS attgenerated, false AS attisdropped, true AS attislocal,
    0 AS attinhcount, 0 AS attcollation, NULL AS attacl, NULL AS attoptions, NULL AS attfdwoptions
FROM pg_catalog.base_columns;

CREATE VIEW pg_catalog.pg_type AS
SELECT type_oid AS oid, type_name AS typname, 11 AS typnamespace, 10 AS typowner, type_size AS typlen,
    type_size > 0 AS typbyval, 'b' AS typtype, 'U' AS typcategory, false AS typispreferred, true AS typisdefined,
    ',' AS typdelim, 0 AS typrelid, 0 AS typelem, 0 AS typarray, stem || 'in' AS typinput,
    stem || 'out' AS typoutput, stem || 'recv' AS typreceive, stem || 'send' AS typsend,
    'i' AS typalign, 'p' AS typstorage, false AS typnotnull, 0 AS typbasetype, -1 AS typtypmod, 0 AS typndims,
    0 AS typcollation, NULL AS typdefault, NULL AS typacl
FROM (SELECT *, type_name || CASE WHEN type_name IN ('bool', 'int8', 'float8', 'text') THEN '' ELSE '_' END AS stem
    FROM pg_catalog.base_types) AS types;

CREATE VIEW pg_catalog.pg_database AS
SELECT 16383 AS oid, 'ledgerproof' AS datname, 10 AS datdba, 6 AS encoding, 'C.UTF-8' AS datcollate, 'C.UTF-8' AS datctype,
    false AS datistemplate, true AS datallowconn, -1 AS datconnlimit, 0 AS datlastsysoid, 1663 AS dattablespace,
    NULL AS datacl;

CREATE VIEW pg_catalog.pg_tablespace AS
SELECT 1663 AS oid, 'pg_default' AS spcname, 10 AS spcowner, NULL AS spcacl, NULL AS spcoptions;

CREATE VIEW pg_catalog.pg_roles AS
SELECT 10 AS oid, 'ledgerproof' AS rolname, false AS rolsuper, true AS rolinherit, false AS rolcreaterole,
    false AS rolcreatedb, false AS rolcanlogin, false AS rolreplication, -1 AS rolconnlimit, NULL AS rolvaliduntil,
    false AS rolbypassrls, NULL AS rolconfig;

CREATE VIEW pg_catalog.pg_user AS
SELECT 'ledgerproof' AS usename, 10 AS usesysid, false AS usecreatedb, false AS usesuper;

CREATE VIEW pg_catalog.pg_settings AS
SELECT name, setting, NULL AS unit, NULL AS category, NULL AS short_desc, 'user' AS context, 'string' AS vartype
FROM pg_catalog.base_settings;

CREATE VIEW pg_catalog.pg_tables AS
SELECT 'public' AS schemaname, table_name AS tablename, 'ledgerproof' AS tableowner, NULL AS tablespace,
    false AS hasindexes, false AS hasrules, false AS hastriggers, false AS rowsecurity
FROM pg_catalog.base_columns WHERE nth = 1;

CREATE VIEW pg_catalog.pg_get_keywords AS
SELECT 'limit' AS word, 'R' AS catcode, 'reserved' AS catdesc;

CREATE VIEW pg_catalog.pg_description AS
SELECT 0 AS objoid, 0 AS classoid, 0 AS objsubid, '' AS description WHERE false;

CREATE VIEW information_schema.schemata AS
SELECT 'ledgerproof' AS catalog_name, schema_name, 'ledgerproof' AS schema_owner
FROM (VALUES ('pg_catalog'), ('public'), ('information_schema')) AS schemas (schema_name);

CREATE VIEW information_schema.tables AS
SELECT 'ledgerproof' AS table_catalog, 'public' AS table_schema, table_name, 'BASE TABLE' AS table_type,
    'NO' AS is_insertable_into, 'NO' AS is_typed
FROM pg_catalog.base_columns WHERE nth = 1;

CREATE VIEW information_schema.columns AS
SELECT 'ledgerproof' AS table_catalog, 'public' AS table_schema, table_name, column_name, nth AS ordinal_position,
    NULL AS column_default, 'YES' AS is_nullable, sql_name AS data_type,
    CAST(NULL AS bigint) AS character_maximum_length, CAST(NULL AS bigint) AS character_octet_length,
    CASE type_name WHEN 'int8' THEN 64 END AS numeric_precision,
    CASE type_name WHEN 'int8' THEN 2 WHEN 'numeric' THEN 10 END AS numeric_precision_radix,
    CASE type_name WHEN 'int8' THEN 0 END AS numeric_scale,
    CASE type_name WHEN 'timestamptz' THEN 6 END AS datetime_precision, NULL AS collation_name, NULL AS domain_name,
    'ledgerproof' AS udt_catalog, 'pg_catalog' AS udt_schema, type_name AS udt_name, 'NO' AS is_identity,
    'NEVER' AS is_generated, 'NO' AS is_updatable
FROM pg_catalog.base_columns;

CREATE VIEW information_schema.character_sets AS
SELECT 'UTF8' AS character_set_name;
