package org.reachline.cli.output;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** What a command writes into a file. Each kind is known by how it begins, and no model or other input begins like one. */
public enum OutputKind {
    JUNIT("JUnit report", "(<\\?[^>]*>\\s*|(?><!--.*?-->)\\s*)*+<testsuites?[\\s/>]"),
    /** Other tools write the same headers, so the first edge or state counts too. A state's line may outlast the head. */
    GRAPH(
            "exported graph",
            "des \\(0, 0, 1\\)\\s*\\z"
                    + "|des \\(0, \\d+, \\d+\\)\\s+\\(\\d+, \"wait \\d+, (fire|switch) "
                    + "|digraph states \\{\\s+node \\[shape=box];\\s+0 \\[label=\"([^\\n]*, peripheries=2];|[^\\n]{200,}\\z)"),
    CHART("timing chart", "<svg [^>]*class=\"timing-chart\""),
    DIAGRAM("diagram", "digraph diagram \\{\\s+// Drawn by reachline diagram"),
    MARKINGS("table of markings", "state\tconfiguration\tmarking\\b"),
    TRACE("counterexample", "\\{\\s*\"kind\"\\s*:\\s*\"(deadlock|invariant|property|run)\"");

    private static final int HEAD_BYTES = 1024;

    private final String noun;
    private final Pattern beginning;

    OutputKind(String noun, String beginning) {
        this.noun = noun;
        this.beginning = Pattern.compile("\\uFEFF?\\s*(" + beginning + ")", Pattern.DOTALL);
    }

    /** Whether a regular file is of this kind, plain or gzipped. */
    boolean describes(Path file) throws IOException {
        try (InputStream packed = Files.newInputStream(file);
                InputStream content = new GZIPInputStream(packed)) {
            return begins(content);
        } catch (ZipException | EOFException _) {
            try (InputStream content = Files.newInputStream(file)) {
                return begins(content);
            }
        }
    }

    /** Throws {@link IllegalArgumentException} if an output of this kind would replace a file that holds anything else. */
    void requireReplaceable(Path file) throws IOException {
        checkArgument(
                !OutputFile.isReplaced(file) || isBlank(file) || describes(file),
                "%s exists and is no %s, so it is not replaced; give the output another name",
                file,
                noun);
    }

    private boolean begins(InputStream content) throws IOException {
        return beginning
                .matcher(new String(content.readNBytes(HEAD_BYTES), UTF_8))
                .lookingAt();
    }

    private static boolean isBlank(Path file) throws IOException {
        return Files.size(file) <= HEAD_BYTES && new String(Files.readAllBytes(file), UTF_8).isBlank();
    }
}
