import java.math.BigDecimal;
import java.sql.*;
import java.time.*;
import java.util.*;

/** Uses a gateway through PostgreSQL's JDBC driver, for test_postgres_tools.py. Prints "ok", or throws. */
public class JdbcCheck {
    record Column(String name, String sqlType, String reportedType, Object low, Object high) {}

    static final List<Column> COLUMNS = List.of(
        new Column("flag", "BOOLEAN", "bool", false, true),
        new Column("i8", "TINYINT", "int2", (short) -128, (short) 127),
        new Column("i16", "SMALLINT", "int2", Short.MIN_VALUE, Short.MAX_VALUE),
        new Column("i32", "INT", "int4", Integer.MIN_VALUE, Integer.MAX_VALUE),
        new Column("i64", "BIGINT", "int8", Long.MIN_VALUE, Long.MAX_VALUE),
        new Column("u8", "TINYINT UNSIGNED", "int2", (short) 0, (short) 255),
        new Column("u16", "SMALLINT UNSIGNED", "int4", 0, 65535),
        new Column("u32", "INT UNSIGNED", "int8", 0L, 4294967295L),
        new Column("u64", "BIGINT UNSIGNED", "numeric", BigDecimal.ZERO, new BigDecimal("18446744073709551615")),
        new Column("f32", "REAL", "float4", Float.MAX_VALUE, Float.NaN),
        new Column("f64", "DOUBLE PRECISION", "float8", Double.NEGATIVE_INFINITY, Double.MIN_VALUE),
        new Column("price", "DECIMAL(38, 2)", "numeric", new BigDecimal("-0.01"), new BigDecimal("9".repeat(36) + ".99")),
        new Column("label", "TEXT", "text", "", "\u00e9'\\"),
        new Column("payload", "BYTEA", "bytea", new byte[0], new byte[] {0, -1}),
        new Column("day", "DATE", "date", java.sql.Date.valueOf("1900-01-01"), LocalDate.of(9999, 12, 31)),
        new Column("ts", "TIMESTAMP", "timestamp", Timestamp.valueOf("2026-07-01 12:00:00.000001"), LocalDateTime.of(1, 1, 1, 0, 0)),
        new Column("instant", "TIMESTAMPTZ", "timestamptz", Timestamp.valueOf("2026-07-01 12:00:00"), OffsetDateTime.parse("1969-12-31T23:59:59.999999Z")));
    /** The driver prepares a statement on the server, and asks for binary values, from its fifth run. */
    static final int RUN_COUNT = 7;

    public static void main(String[] arguments) throws Exception {
        try (Connection connection = DriverManager.getConnection(arguments[0], "ada", System.getenv("PGPASSWORD"))) {
            String definition = String.join(", ", COLUMNS.stream().map(it -> it.name + " " + it.sqlType).toList());
            connection.createStatement().execute("CREATE TABLE tool_jdbc (" + definition + ")");
            insertRows(connection);
            checkValues(connection);
            checkMetadata(connection);
            checkCursor(connection);
            checkNestedValues(connection);
            connection.createStatement().execute("DROP TABLE tool_jdbc");
        }
        System.out.println("ok");
    }

    static void assertEqual(Object actual, Object expected) {
        if (!Objects.deepEquals(actual, expected)) {
            throw new AssertionError("expected " + expected + ", found " + actual);
        }
    }

    static List<String> listValues(ResultSet rows, String column) throws SQLException {
        List<String> values = new ArrayList<>();
        while (rows.next()) {
            values.add(rows.getString(column));
        }
        return values;
    }

    static void insertRows(Connection connection) throws SQLException {
        PreparedStatement insert = connection.prepareStatement("INSERT INTO tool_jdbc VALUES (?" + ", ?".repeat(COLUMNS.size() - 1) + ")");
        for (int row = 0; row < 3; row++) {
            for (int index = 0; index < COLUMNS.size(); index++) {
                insert.setObject(index + 1, new Object[] {COLUMNS.get(index).low, COLUMNS.get(index).high, null}[row]);
            }
            insert.addBatch();
        }
        assertEqual(insert.executeBatch(), new int[] {1, 1, 1});
    }

    static void checkValues(Connection connection) throws SQLException {
        for (Column column : COLUMNS) {
            PreparedStatement query = connection.prepareStatement("SELECT " + column.name + " FROM tool_jdbc WHERE " + column.name + " = ?");
            for (Object value : List.of(column.low, column.high)) {
                for (int run = 0; run < RUN_COUNT; run++) {
                    query.setObject(1, value);
                    ResultSet rows = query.executeQuery();
                    assertEqual(column.name + " " + rows.next(), column.name + " true");
                    assertEqual(value instanceof byte[] ? rows.getBytes(1) : rows.getObject(1, value.getClass()), value);
                    assertEqual(rows.getMetaData().getColumnTypeName(1), column.reportedType);
                    assertEqual(rows.next(), false);
                }
            }
        }
    }

    /** Uses a second table, with a JSON column and an array of each type. */
    static void checkNestedValues(Connection connection) throws SQLException {
        String arrays = String.join(", ", COLUMNS.stream().map(it -> it.name + " " + it.sqlType + "[]").toList());
        String sources = String.join(", ", COLUMNS.stream().map(it -> "array_agg(" + it.name + " ORDER BY _row_id)").toList());
        connection.createStatement().execute("CREATE TABLE tool_jdbc_nested (doc JSON, " + arrays + ")");
        String document = "{\"\u00e9\": [1e300, \"\\\"'\", null]}";
        PreparedStatement insert = connection.prepareStatement("INSERT INTO tool_jdbc_nested SELECT ?, " + sources + " FROM tool_jdbc");
        insert.setObject(1, document, Types.OTHER);
        assertEqual(insert.executeUpdate(), 1);
        for (Column column : COLUMNS) {
            PreparedStatement query = connection.prepareStatement("SELECT doc, " + column.name + " FROM tool_jdbc_nested");
            PreparedStatement scalars = connection.prepareStatement("SELECT " + column.name + " FROM tool_jdbc ORDER BY _row_id");
            for (int run = 0; run < RUN_COUNT; run++) {
                List<Object> expected = new ArrayList<>();
                for (ResultSet rows = scalars.executeQuery(); rows.next(); ) {
                    expected.add(column.reportedType.equals("int2") ? rows.getObject(1, Short.class) : rows.getObject(1));
                }
                ResultSet rows = query.executeQuery();
                rows.next();
                assertEqual(List.of(rows.getString(1), rows.getMetaData().getColumnTypeName(1)), List.of(document, "json"));
                assertEqual(rows.getArray(2).getBaseTypeName(), column.reportedType);
                assertEqual(rows.getArray(2).getArray(), expected.toArray());
            }
        }
        String[] labels = {"", "NULL", null, "{\"a,\\"};
        insert = connection.prepareStatement("INSERT INTO tool_jdbc_nested (label, i64) VALUES (?, ?)");
        insert.setArray(1, connection.createArrayOf("text", labels));
        insert.setObject(2, new long[] {Long.MIN_VALUE});
        assertEqual(insert.executeUpdate(), 1);
        ResultSet rows = connection.createStatement().executeQuery("SELECT label, i64[1] FROM tool_jdbc_nested WHERE doc IS NULL");
        rows.next();
        assertEqual(new Object[] {rows.getArray(1).getArray(), rows.getLong(2)}, new Object[] {labels, Long.MIN_VALUE});
        List<String> types = listValues(connection.getMetaData().getColumns(null, "public", "tool_jdbc_nested", "%"), "TYPE_NAME");
        assertEqual(types.subList(0, 3), List.of("json", "_bool", "_int2"));
        connection.createStatement().execute("DROP TABLE tool_jdbc_nested");
    }

    static void checkMetadata(Connection connection) throws SQLException {
        DatabaseMetaData metadata = connection.getMetaData();
        assertEqual(listValues(metadata.getTables(null, "public", "tool_j%", new String[] {"TABLE"}), "TABLE_NAME"), List.of("tool_jdbc"));
        assertEqual(listValues(metadata.getColumns(null, "public", "tool_jdbc", "%"), "TYPE_NAME"), COLUMNS.stream().map(Column::reportedType).toList());
        assertEqual(listValues(metadata.getSchemas(), "TABLE_SCHEM").contains(connection.getSchema()), true);
        assertEqual(listValues(metadata.getTypeInfo(), "TYPE_NAME").contains("timestamptz"), true);
        assertEqual(metadata.getPrimaryKeys(null, "public", "tool_jdbc").next(), false);
        assertEqual(metadata.getImportedKeys(null, "public", "tool_jdbc").next(), false);
        assertEqual(metadata.getIndexInfo(null, "public", "tool_jdbc", false, true).next(), false);
        assertEqual(metadata.getSQLKeywords(), null);
        assertEqual(connection.isValid(60), true);
        PreparedStatement query = connection.prepareStatement("SELECT i64 + ? FROM tool_jdbc WHERE day = ?");
        assertEqual(query.getParameterMetaData().getParameterTypeName(2), "date");
        assertEqual(query.getMetaData().getColumnTypeName(1), "int8");
    }

    static void checkCursor(Connection connection) throws SQLException {
        connection.setAutoCommit(false);
        connection.setReadOnly(true);
        Statement statement = connection.createStatement();
        statement.setFetchSize(100);
        assertEqual(listValues(statement.executeQuery("SELECT n FROM generate_series(1, 1000) AS n"), "n").size(), 1000);
        connection.commit();
        connection.setReadOnly(false);
        connection.setAutoCommit(true);
    }
}
