package org.reachline.tools.generate.night;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.tools.generate.family.LineClass;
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
                    "import \"../library.tnces\"\n\n" + LineText.of(copy.line()));
        }
        Files.writeString(folder.resolve(NightManifest.MAIN), main(lines.stream()));
        for (LineClass lineClass : LineClass.values()) {
            Files.writeString(
                    folder.resolve(NightManifest.mainOf(lineClass)),
                    main(lines.stream().filter(copy -> copy.plan().family().lineClass() == lineClass)));
        }
    }

    private static String main(Stream<WorkingCopy> lines) {
        return lines.map(copy -> """

                        import "lines/%1$s.tnces"
                        switch start_%1$s : Standby -> %1$s
                        switch stop_%1$s : %1$s -> Standby when %2$s
                        """.formatted(
                                copy.line().name(), copy.line().operation().handover()))
                .collect(Collectors.joining("", "configuration Standby {}\ninitial Standby\n", ""));
    }
}
