//! `information_schema`, `pg_catalog` and `system`, as queries of the system tables.
//!
//! In a definition, `$1` is the name of the database, `$2` that of the schema, and `$3` that of the user. The ids are
//! those of PostgreSQL: 10 is the owner, 11 is `pg_catalog` and 2200 is `public`.

use datafusion::sql::sqlparser::ast::ObjectName;

/// The schema, the name and the definition.
type View = (&'static str, &'static str, &'static str);

const VIEWS: [View; 3] = [
    (
        "information_schema",
        "tables",
        r#"SELECT $1 AS table_catalog, $2 AS table_schema, name AS table_name,
            CASE kind WHEN 'v' THEN 'VIEW' ELSE 'BASE TABLE' END AS table_type
        FROM "(tables)""#,
    ),
    (
        "information_schema",
        "columns",
        r#"SELECT $1 AS table_catalog, $2 AS table_schema, table_name, column_name, ordinal_position,
            NULL::TEXT AS column_default, 'YES' AS is_nullable, data_type
        FROM "(columns)""#,
    ),
    ("system", "query_log", r#"SELECT * FROM "(query log)""#),
];

/// A PostgreSQL connection has these too, and prefers them.
const POSTGRES_VIEWS: [View; 14] = [
    (
        "information_schema",
        "columns",
        r#"SELECT $1 AS table_catalog, $2 AS table_schema, table_name, column_name, ordinal_position,
            NULL::TEXT AS column_default, 'YES' AS is_nullable, sql_name AS data_type,
            NULL::INT AS character_maximum_length,
            CASE WHEN type_oid = 1700 THEN (type_modifier - 4) / 65536 END AS numeric_precision,
            CASE WHEN type_oid = 1700 THEN (type_modifier - 4) % 65536 END AS numeric_scale,
            CASE WHEN type_oid IN (1114, 1184) THEN CASE WHEN type_modifier < 0 THEN 6 ELSE type_modifier END END
                AS datetime_precision,
            'pg_catalog' AS udt_schema, name AS udt_name, 'NO' AS is_identity, 'NEVER' AS is_generated
        FROM "(columns)" JOIN "(types)" ON type_oid = oid"#,
    ),
    ("information_schema", "schemata", "SELECT $1 AS catalog_name, $2 AS schema_name, $3 AS schema_owner"),
    ("information_schema", "views", r#"SELECT $1 AS table_catalog, $2 AS table_schema, name AS table_name, NULL::TEXT AS view_definition
        FROM "(tables)" WHERE kind = 'v'"#),
    ("pg_catalog", "pg_am", "SELECT 2 AS oid, 'heap' AS amname, 't' AS amtype"),
    (
        "pg_catalog",
        "pg_attribute",
        r#"SELECT table_oid AS attrelid, column_name AS attname, type_oid AS atttypid, -1 AS attstattarget,
            type_length AS attlen, ordinal_position AS attnum, 0 AS attndims, type_modifier AS atttypmod,
            'p' AS attstorage, '' AS attcompression, false AS attnotnull, false AS atthasdef, '' AS attidentity,
            '' AS attgenerated, false AS attisdropped, true AS attislocal, 0 AS attinhcount, 0 AS attcollation,
            NULL::TEXT[] AS attacl, NULL::TEXT[] AS attoptions, NULL::TEXT[] AS attfdwoptions
        FROM "(columns)""#,
    ),
    (
        "pg_catalog",
        "pg_class",
        r#"SELECT oid, name AS relname, 2200 AS relnamespace, 0 AS reltype, 0 AS reloftype, 10 AS relowner, 2 AS relam,
            0 AS reltablespace, 0 AS relpages, -1 AS reltuples, 0 AS reltoastrelid, false AS relhasindex,
            false AS relisshared, 'p' AS relpersistence, kind AS relkind, 0 AS relchecks, false AS relhasrules,
            false AS relhastriggers, false AS relhassubclass, false AS relrowsecurity, false AS relforcerowsecurity,
            true AS relispopulated, 'd' AS relreplident, false AS relispartition, NULL::TEXT[] AS relacl,
            NULL::TEXT[] AS reloptions, NULL::TEXT AS relpartbound
        FROM "(tables)""#,
    ),
    (
        "pg_catalog",
        "pg_database",
        "SELECT 5 AS oid, $1 AS datname, 10 AS datdba, 6 AS encoding, 'c' AS datlocprovider, false AS datistemplate,
            true AS datallowconn, -1 AS datconnlimit, 0 AS dattablespace, 'C' AS datcollate, 'C' AS datctype,
            NULL::TEXT AS daticulocale, NULL::TEXT[] AS datacl",
    ),
    (
        "pg_catalog",
        "pg_namespace",
        "SELECT oid, nspname, 10 AS nspowner, NULL::TEXT[] AS nspacl
        FROM (VALUES (11, 'pg_catalog'), (2200, $2), (13000, 'information_schema')) AS schemas (oid, nspname)",
    ),
    (
        "pg_catalog",
        "pg_roles",
        "SELECT 10 AS oid, $3 AS rolname, false AS rolsuper, true AS rolinherit, false AS rolcreaterole,
            false AS rolcreatedb, true AS rolcanlogin, false AS rolreplication, -1 AS rolconnlimit,
            NULL::TIMESTAMPTZ AS rolvaliduntil, false AS rolbypassrls",
    ),
    ("pg_catalog", "pg_settings", r#"SELECT name, setting, NULL::TEXT AS unit, 'user' AS context FROM "(settings)""#),
    (
        "pg_catalog",
        "pg_tables",
        r#"SELECT $2 AS schemaname, name AS tablename, $3 AS tableowner, NULL::TEXT AS tablespace, false AS hasindexes,
            false AS hasrules, false AS hastriggers, false AS rowsecurity
        FROM "(tables)" WHERE kind = 'r'"#,
    ),
    (
        "pg_catalog",
        "pg_type",
        r#"SELECT oid, name AS typname, 11 AS typnamespace, 10 AS typowner, length AS typlen, length > 0 AS typbyval,
            'b' AS typtype, category AS typcategory, true AS typisdefined, ',' AS typdelim, 0 AS typrelid,
            element_oid AS typelem, array_oid AS typarray,
            CASE WHEN element_oid = 0 THEN name || 'in' ELSE 'array_in' END AS typinput,
            CASE WHEN element_oid = 0 THEN name || 'recv' ELSE 'array_recv' END AS typreceive, false AS typnotnull,
            0 AS typbasetype, -1 AS typtypmod, 0 AS typndims, 0 AS typcollation, NULL::TEXT AS typdefault
        FROM "(types)""#,
    ),
    ("pg_catalog", "pg_user", "SELECT $3 AS usename, 10 AS usesysid, false AS usecreatedb, false AS usesuper"),
    ("pg_catalog", "pg_views", r#"SELECT $2 AS schemaname, name AS viewname, $3 AS viewowner, NULL::TEXT AS definition
        FROM "(tables)" WHERE kind = 'v'"#),
];

pub(crate) fn find_system_view(name: &ObjectName, is_postgres: bool) -> Option<&'static str> {
    let [schema, name] = &name.0[..] else { return None };
    let schema = &schema.as_ident()?.value;
    let name = &name.as_ident()?.value;
    let mut views = POSTGRES_VIEWS.iter().filter(|_| is_postgres).chain(&VIEWS);
    views
        .find(|view| schema.eq_ignore_ascii_case(view.0) && name.eq_ignore_ascii_case(view.1))
        .map(|view| view.2)
}
