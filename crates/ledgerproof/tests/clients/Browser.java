import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.sql.*;
import java.util.*;

/** A BI tool's session through the JDBC driver: Browser URL BLOCK TOTAL. TOTAL is the sum of all transfers through BLOCK. */
public class Browser {
    public static void main(String[] arguments) throws Exception {
        URI url = new URI(arguments[0]);
        String[] login = url.getUserInfo().split(":");
        String address = "jdbc:postgresql://" + url.getHost() + ":" + url.getPort() + url.getPath();
        TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));
        try (Connection connection = DriverManager.getConnection(address, login[0], login[1])) {
            browse(connection.getMetaData());
            exchangeNumbers(connection);
            readInPages(connection, Long.parseLong(arguments[1]), new BigDecimal(arguments[2]));
        }
        for (String zone : List.of("Asia/Tokyo", "GMT+09:00")) {
            TimeZone.setDefault(TimeZone.getTimeZone(zone));
            try (Connection connection = DriverManager.getConnection(address, login[0], login[1])) {
                readLocalDay(connection);
            }
        }
    }

    /** The driver names the JVM's zone as it connects. */
    static void readLocalDay(Connection connection) throws SQLException {
        try (PreparedStatement day = connection.prepareStatement("SELECT TIMESTAMPTZ '2025-03-31 20:00Z'::date, CAST(? AS timestamptz)")) {
            day.setObject(1, java.time.LocalDateTime.parse("2025-04-01T05:00"));
            ResultSet row = day.executeQuery();
            row.next();
            expect("2025-04-01", row.getString(1));
            expect(java.time.Instant.parse("2025-03-31T20:00:00Z"), row.getTimestamp(2).toInstant());
        }
    }

    static void browse(DatabaseMetaData about) throws SQLException {
        expect(List.of("ledgerproof"), column(about.getCatalogs(), "TABLE_CAT"));
        expect(true, column(about.getSchemas(), "TABLE_SCHEM").contains("public"));
        expect(List.of("transfers"), column(about.getTables(null, "public", "transf%rs", new String[] {"TABLE"}), "TABLE_NAME"));
        expect(List.of("numeric"), column(about.getColumns(null, "public", "transfers", "amount"), "TYPE_NAME"));
        expect(List.of("timestamptz"), column(about.getColumns(null, null, "blocks", "time"), "TYPE_NAME"));
        expect(List.of("fund", "wallet", "from_block", "to_block"), column(about.getColumns(null, null, "funds", "%"), "COLUMN_NAME"));
        expect(List.of(), column(about.getPrimaryKeys(null, "public", "transfers"), "COLUMN_NAME"));
        expect(List.of(), column(about.getImportedKeys(null, "public", "transfers"), "FK_NAME"));
        expect(List.of(), column(about.getIndexInfo(null, "public", "transfers", false, true), "INDEX_NAME"));
        expect(List.of(), column(about.getProcedures(null, "public", "%"), "PROCEDURE_NAME"));
        expect(List.of(), column(about.getFunctions(null, "public", "%"), "FUNCTION_NAME"));
        expect(true, column(about.getTypeInfo(), "TYPE_NAME").contains("numeric"));
        expect(false, about.getSQLKeywords().isEmpty());
        expect(Connection.TRANSACTION_REPEATABLE_READ, about.getConnection().getTransactionIsolation());
        expect("public", about.getConnection().getSchema());
        expect(true, about.getConnection().isValid(60));
    }

    /** From its fifth run on, the driver names a statement and takes its results in binary. */
    static void exchangeNumbers(Connection connection) throws SQLException {
        BigDecimal largest = new BigDecimal(BigInteger.TWO.pow(256).subtract(BigInteger.ONE));
        Timestamp moment = new Timestamp(1_700_000_000_123L);
        try (PreparedStatement echo = connection.prepareStatement("SELECT ?, ? + 1, CAST(? AS timestamptz)")) {
            for (int round = 0; round < 3; round++) {
                for (BigDecimal number : List.of(largest, largest.negate().movePointLeft(18), new BigDecimal("10000"))) {
                    echo.setBigDecimal(1, number);
                    echo.setInt(2, round);
                    echo.setTimestamp(3, moment);
                    ResultSet row = echo.executeQuery();
                    row.next();
                    expect(0, number.compareTo(row.getBigDecimal(1)));
                    expect(round + 1, row.getInt(2));
                    expect(moment, row.getTimestamp(3));
                }
            }
        }
    }

    static void readInPages(Connection connection, long block, BigDecimal total) throws SQLException {
        connection.setReadOnly(true);
        connection.setAutoCommit(false);
        connection.createStatement().execute("SET ledgerproof.at = " + block);
        try (PreparedStatement transfers = connection.prepareStatement("SELECT amount FROM transfers WHERE sender <> ?")) {
            transfers.setString(1, "0x" + "AB".repeat(20));
            transfers.setFetchSize(100);
            ResultSet rows = transfers.executeQuery();
            expect("numeric", rows.getMetaData().getColumnTypeName(1));
            expect(true, transfers.getWarnings().getMessage().contains("certified through block " + block + " "));
            BigDecimal sum = BigDecimal.ZERO;
            while (rows.next()) sum = sum.add(rows.getBigDecimal(1));
            expect(total, sum);
        }
        connection.commit();
    }

    static List<String> column(ResultSet rows, String name) throws SQLException {
        List<String> cells = new ArrayList<>();
        while (rows.next()) cells.add(rows.getString(name));
        return cells;
    }

    static void expect(Object wanted, Object found) {
        if (!wanted.equals(found)) throw new AssertionError("wanted " + wanted + " and found " + found);
    }
}
