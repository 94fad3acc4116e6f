package org.reachline.tools.generate.night;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.tools.generate.family.LineClass;
import org.reachline.tools.generate.line.Equipment;
import org.reachline.tools.generate.line.Line;
import org.reachline.tools.generate.line.LineText;
import org.reachline.tools.generate.line.Modules;

/**
 * Writes one version of a firm's model: the shared modules, a file for each line, and the files to check. Each line is
 * entered from a standby configuration and returns there, so its answer does not depend on the other lines.
 */
final class FirmFiles {
    private FirmFiles() {}

    /** The lines must have the same library. */
    static void write(List<WorkingCopy> lines, Path folder) throws IOException {
        Files.createDirectories(folder.resolve("lines"));
        Files.writeString(
                folder.resolve("library.tnces"), Modules.text(lines.getFirst().library()));
        for (WorkingCopy copy : lines) {
            Files.writeString(
                    folder.resolve("lines", copy.line().name() + ".tnces"),
                    "import \"../library.tnces\"\n\n" + Modules.text(copy.line().modules())
                            + named(copy, LineText.configurations(copy.line())));
        }
        Files.writeString(folder.resolve(NightManifest.MAIN), main(lines.stream()));
        for (LineClass lineClass : LineClass.values()) {
            Files.writeString(
                    folder.resolve(NightManifest.mainOf(lineClass)),
                    main(lines.stream().filter(copy -> copy.plan().family().lineClass() == lineClass)));
        }
    }

    private static String main(Stream<WorkingCopy> lines) {
        return lines.map(FirmFiles::entry)
                .collect(Collectors.joining("", "configuration Standby {}\ninitial Standby\n", ""));
    }

    /** Returns what the file to check says of one line. */
    private static String entry(WorkingCopy copy) {
        Line line = copy.line();
        StringBuilder text = new StringBuilder(
                """

                import "lines/%1$s.tnces"
                switch start_%1$s : Standby -> %1$s
                switch stop_%1$s : %1$s -> Standby when %2$s
                """.formatted(line.name(), named(copy, line.operation().handover())));
        if (copy.plan().hasProperties()) {
            // Else the firm would end with a line that has jammed or run empty, and no station would be live.
            line.configurationNames().stream()
                    .skip(copy.plan().canLockUp() ? 0 : 1)
                    .forEach(mode -> text.append("switch clear_%1$s : %1$s -> Standby\n".formatted(mode)));
        }
        copy.requirements()
                .forEach(requirement ->
                        text.append(named(copy, requirement.text())).append('\n'));
        return text.toString();
    }

    /** A property speaks of all lines at once. So where there are any, each instance has its line's name in front. */
    private static String named(WorkingCopy copy, String text) {
        if (!copy.plan().hasProperties()) {
            return text;
        }
        String instances = copy.line().instances().stream().map(Equipment::name).collect(Collectors.joining("|"));
        return text.replaceAll(
                "(?<![.\\w])(?:" + instances + ")\\b", copy.line().name() + "_$0");
    }
}
