package org.reachline.cli.output;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.check.report.JUnitReport;

/** Keeps the JUnit file of an earlier command from standing for one that gives no results. */
public final class EarlierReports {
    static final String OPTION = "--junit";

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
            replaceIfReport(Path.of(name));
        }
    }

    /** Returns whether the file was a report. */
    static boolean replaceIfReport(Path file) throws IOException {
        boolean isReport = OutputFile.isReplaced(file) && OutputKind.JUNIT.describes(file);
        if (isReport) {
            replace(file);
        }
        return isReport;
    }

    /** Puts a report with one error in the place of a file, if there is one. */
    static void replace(Path report) throws IOException {
        if (OutputFile.isReplaced(report)) {
            try (OutputFile file = new OutputFile(report, OutputKind.JUNIT)) {
                JUnitReport none =
                        JUnitReport.ofError("reachline", "", "the command has not reached its end; see its output");
                file.stream().write(JUnitReport.toXml(List.of(none)));
                file.commit();
            }
        }
    }
}
