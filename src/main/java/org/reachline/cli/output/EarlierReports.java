package org.reachline.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.check.report.JUnitReport;

/** Keeps the JUnit file of an earlier command from standing for one that gives no results. */
public final class EarlierReports {
    static final String OPTION = "--junit";

    private static final int HEAD_BYTES = 256;
    private static final Predicate<String> BEGINS_A_REPORT =
            Pattern.compile("^(<\\?xml[^>]*>)?\\s*<testsuites\\b").asPredicate();

    private EarlierReports() {}

    /**
     * Replaces the reports that a command line names, though it cannot be parsed. The word after the option may then be a
     * model, so a file that is no report stays.
     */
    public static void replaceNamedIn(List<String> arguments) throws IOException {
        List<String> names = IntStream.range(0, arguments.size())
                .filter(index -> arguments.get(index).startsWith(OPTION + "=")
                        || (index > 0 && arguments.get(index - 1).equals(OPTION)))
                .mapToObj(index -> arguments.get(index).replaceFirst("^" + OPTION + "=", ""))
                .toList();
        for (String name : names) {
            Path file = Path.of(name);
            if (OutputFile.isReplaced(file) && isReport(file)) {
                replace(file);
            }
        }
    }

    /** Puts a report with one error in the place of a file, if there is one. */
    static void replace(Path report) throws IOException {
        if (OutputFile.isReplaced(report)) {
            try (OutputFile file = new OutputFile(report)) {
                Result none = new Result.Unanswered(
                        "reachline", "", Status.FAILED, "the command has not reached its end; see its output");
                file.stream().write(JUnitReport.toXml(List.of(JUnitReport.of(none, Reporting.NO_MODEL, false))));
                file.commit();
            }
        }
    }

    private static boolean isReport(Path file) throws IOException {
        try (InputStream content = Files.newInputStream(file)) {
            return BEGINS_A_REPORT.test(new String(content.readNBytes(HEAD_BYTES), UTF_8));
        }
    }
}
