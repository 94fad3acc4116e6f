package org.reachline.testing;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** Asks DuckDB about the files of an export, which it knows as {@code states}, {@code edges} and {@code steps}. */
public final class DuckDb {
    private DuckDb() {}

    /** Returns each row's values, with a bar between them. */
    public static List<String> query(Path export, String sql) throws SQLException {
        return query("""
                create view states as from '%1$s/states/*.parquet';
                create view edges as from '%1$s/edges/*.parquet';
                create view steps as from '%1$s/steps.parquet';
                %2$s""".formatted(export, sql));
    }

    /** The same for a statement that names its files itself. */
    public static List<String> query(String sql) throws SQLException {
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute("set autoinstall_known_extensions = false; set threads = 2;");
            List<String> rows = new ArrayList<>();
            try (ResultSet result = statement.executeQuery(sql)) {
                while (result.next()) {
                    List<String> values = new ArrayList<>();
                    for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                        values.add(result.getString(column));
                    }
                    rows.add(String.join("|", values));
                }
            }
            return rows;
        }
    }
}
