package org.reachline.check.report;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Lays out rows of text in columns. */
public final class TextTable {
    /** A cell wider than this sticks out, instead of widening its column. */
    private static final int WIDEST_COLUMN = 60;

    private final List<String> headings;
    private final List<List<String>> rows = new ArrayList<>();

    /** A heading that starts with {@code >} stands over numbers, which are aligned to the right. */
    public TextTable(String... headings) {
        this.headings = List.of(headings);
        rows.add(this.headings.stream().map(heading -> heading.replace(">", "")).toList());
    }

    public void add(String... cells) {
        checkArgument(cells.length == headings.size(), "a row needs one cell for each heading");
        rows.add(Stream.of(cells).map(Printable::line).toList());
    }

    public List<String> lines() {
        int[] widths = new int[headings.size()];
        Arrays.setAll(
                widths,
                column -> rows.stream()
                        .mapToInt(row -> row.get(column).length())
                        .filter(width -> width <= WIDEST_COLUMN)
                        .max()
                        .orElse(0));
        return rows.stream().map(row -> line(row, widths)).toList();
    }

    private String line(List<String> row, int[] widths) {
        StringBuilder line = new StringBuilder();
        for (int column = 0; column < widths.length; column++) {
            String cell = row.get(column);
            String padding = " ".repeat(Math.max(0, widths[column] - cell.length()));
            line.append(headings.get(column).startsWith(">") ? padding + cell : cell + padding)
                    .append("  ");
        }
        return line.toString().stripTrailing();
    }
}
