package org.reachline.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Suppliers;
import com.google.common.base.Utf8;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.reachline.check.Counterexample;
import org.reachline.check.Findings;
import org.reachline.check.Result;
import org.reachline.check.report.Json;
import org.reachline.check.report.SavedRun;
import org.reachline.check.report.Wording;
import org.reachline.cli.checking.InputFiles;
import org.reachline.cli.checking.Submitter;

/** Writes counterexamples as files that {@code replay} reads, each under a name of its own, all inside one folder. */
public final class TraceFolder {
    /** Three parts of this many characters stay within the 255 bytes of a file name. */
    private static final int PART_CHARACTERS = 70;

    private static final int DIGEST_CHARACTERS = 12;
    private static final int END_BYTES = (PART_CHARACTERS - DIGEST_CHARACTERS - 2) / 2;

    private static final Pattern NAME =
            Pattern.compile("[^./]+\\.[^./]+\\.(deadlock|(invariant|property|run)-[^./]*)(\\.\\d+)?\\.json");

    private final Path folder;
    private final UnaryOperator<String> ownerOfJob;
    private final Set<String> used = new HashSet<>();

    TraceFolder(Path folder, UnaryOperator<String> ownerOfJob) throws IOException {
        this.ownerOfJob = ownerOfJob;
        this.folder = Files.createDirectories(folder);
    }

    /** The counterexamples of one result, which wait to be written. */
    record Traces(String model, String job, List<Trace> all) {}

    record Trace(String stem, Spool.Text json) {}

    /** @param withConstants whether the names are to tell the result from those with other constants */
    static Traces tracesOf(Result result, boolean withConstants, Spool spool) {
        String model = withoutExtension(result.model())
                + (withConstants ? " " + Wording.settings(result.settings().written()) : "");
        List<Trace> all = new ArrayList<>();
        for (Counterexample found : Findings.counterexamples(result)) {
            if (found.traceLeftOut() == null) {
                all.add(new Trace(stem(model, found), spool.keep(Json.write(found))));
            }
        }
        return new Traces(result.model(), result.job(), all);
    }

    /** Opens a folder for the traces of this command's user. */
    public static TraceFolder open(Path folder, InputFiles inputs) throws IOException {
        new OutputPlan(inputs).addFolder("--traces", folder, TraceFolder::mayWrite);
        return new TraceFolder(folder, _ -> Submitter.user());
    }

    /** Returns the file that it has written. */
    public Path write(String model, Counterexample found) throws IOException {
        return write(stem(withoutExtension(model), found), originOf(model, ""), Json.write(found));
    }

    public Path write(String model, SavedRun run, long seed) throws IOException {
        return write(
                stem(withoutExtension(model), run.configuration(), "run-" + Long.toUnsignedString(seed)),
                originOf(model, ""),
                Json.write(run));
    }

    void write(Traces traces) throws IOException {
        Supplier<String> origin = Suppliers.memoize(() -> originOf(traces.model(), traces.job()));
        for (Trace trace : traces.all()) {
            var _ = write(trace.stem(), origin.get(), trace.json().take());
        }
    }

    private Path write(String stem, String origin, String json) throws IOException {
        String name = stem;
        for (int copy = 2; !tryToWrite(name, origin, json); copy++) {
            name = stem + "." + copy;
        }
        return folder.resolve(name + ".json");
    }

    private static String stem(String model, Counterexample found) {
        String finding = switch (found.kind()) {
            case DEADLOCK -> "deadlock";
            case INVARIANT -> "invariant-" + found.invariant();
            case PROPERTY -> "property-" + found.property();
        };
        return stem(model, Objects.requireNonNullElse(found.judgedIn(), found.configuration()), finding);
    }

    private static String stem(String model, String configuration, String finding) {
        return part(model) + "." + part(configuration) + "." + part(finding);
    }

    private static String withoutExtension(String model) {
        return model.replaceFirst("\\.(tnces|pnml|xml)(\\.gz)?$", "");
    }

    /** Whether a counterexample could get this path within the folder. */
    static boolean mayWrite(Path path) {
        return NAME.matcher(path.toString()).matches();
    }

    /** Tells a model from its namesakes of other owners and in other folders. It stays the same if model and traces move together. */
    private String originOf(String name, String job) {
        String model = name;
        try {
            model = Path.of(folder.toString())
                    .toAbsolutePath()
                    .normalize()
                    .relativize(Path.of(model).toAbsolutePath().normalize())
                    .toString();
        } catch (InvalidPathException _) {
            // The API takes any text as a model's name.
        }
        return ownerOfJob.apply(job) + "\n" + model;
    }

    private boolean tryToWrite(String name, String origin, String json) throws IOException {
        // Some file systems ignore case.
        return used.add(name.toLowerCase(Locale.ROOT))
                && new TraceFile(folder.resolve(name + ".json"), origin).tryToWrite(json);
    }

    /** Of a long text it keeps both ends, where the paths of revisions differ, and a digest for the rest. */
    private static String part(String text) {
        String safe = CharMatcher.is('-').trimLeadingFrom(text.replaceAll("[^\\p{L}\\p{N}_]+", "-"));
        if (Utf8.encodedLength(safe) <= PART_CHARACTERS) {
            return safe.isEmpty() ? "model" : safe;
        }
        String digest = Hashing.sha256().hashString(text, UTF_8).toString().substring(0, DIGEST_CHARACTERS);
        return firstBytes(safe) + "-" + digest + "-" + reversed(firstBytes(reversed(safe)));
    }

    private static String firstBytes(String text) {
        CharBuffer characters = CharBuffer.wrap(text);
        var _ = UTF_8.newEncoder().encode(characters, ByteBuffer.allocate(END_BYTES), true);
        return characters.flip().toString();
    }

    private static String reversed(String text) {
        return new StringBuilder(text).reverse().toString();
    }
}
