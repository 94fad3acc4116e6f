package org.reachline.cli.output;

import com.google.common.base.Utf8;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import org.reachline.check.Counterexample;
import org.reachline.check.Findings;
import org.reachline.check.Result;
import org.reachline.report.Json;

/** Writes counterexamples as files that {@code replay} reads, each under a name of its own, all inside one folder. */
final class TraceFolder {
    /** Three parts of this many characters stay within the 255 bytes of a file name. */
    private static final int PART_CHARACTERS = 70;

    private final Path folder;
    private final Set<String> used = new HashSet<>();

    TraceFolder(Path folder) throws IOException {
        this.folder = Files.createDirectories(folder);
    }

    void write(Result result) throws IOException {
        String model = result.model().replaceFirst("\\.(tnces|pnml|xml)(\\.gz)?$", "");
        for (Counterexample found : Findings.counterexamples(result)) {
            if (found.traceLeftOut() != null) {
                continue;
            }
            String finding = switch (found.kind()) {
                case DEADLOCK -> "deadlock";
                case INVARIANT -> "invariant-" + found.invariant();
                case PROPERTY -> "property-" + found.property();
            };
            String stem = part(model) + "." + part(found.configuration()) + "." + part(finding);
            String name = stem;
            // Some file systems ignore case.
            for (int copy = 2; !used.add(name.toLowerCase(Locale.ROOT)); copy++) {
                name = stem + "." + copy;
            }
            Files.writeString(folder.resolve(name + ".json"), Json.write(found) + "\n");
        }
    }

    /** Keeps the end of a long text, which is where the paths of revisions differ. */
    private static String part(String text) {
        String safe = text.replaceAll("[^\\p{L}\\p{N}_]+", "-");
        while (Utf8.encodedLength(safe) > PART_CHARACTERS || safe.startsWith("-")) {
            safe = safe.substring(safe.offsetByCodePoints(0, 1));
        }
        return safe.isEmpty() ? "model" : safe;
    }
}
