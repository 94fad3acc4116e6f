package org.reachline.generate;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.reachline.generate.plant.Library;
import org.reachline.generate.plant.Line;
import org.reachline.generate.text.ModelFiles;

/** Writes synthetic models. Each method takes a folder that is empty or absent, so that nothing is overwritten. */
public final class Generator {
    private static final long MOST_STATES = 1_000_000_000_000L;
    private static final int MOST_REVISIONS = 999;
    private static final int MOST_LEVELS = 1_000_000_000;

    private Generator() {}

    /** Writes one line of about {@code states} states in all, and returns its configurations. */
    public static List<NightManifest.Entry> line(LineBrief brief, long states, long seed, Path folder)
            throws IOException {
        checkArgument(states <= MOST_STATES, "a model has at most 1e12 states");
        requireEmpty(folder);
        Random random = Draws.seeded(seed);
        Library library = LibraryDesigner.design(random);
        Line line = new LineDesigner(library, random).withTotal(brief, (double) states);
        ModelFiles.ofLine(line, library).writeTo(folder);
        return NightManifest.Entry.of(line, library);
    }

    /** Writes yesterday's model, whose largest configuration has about {@code largest} states, and its revisions. */
    public static NightManifest night(long largest, int revisions, long seed, Path folder) throws IOException {
        checkArgument(largest <= MOST_STATES, "a configuration has at most 1e12 states");
        checkArgument(revisions >= 1 && revisions <= MOST_REVISIONS, "a night has 1 to %s revisions", MOST_REVISIONS);
        requireEmpty(folder);
        return new NightWriter(seed, largest).write(revisions, folder);
    }

    /** Writes a narrow model that is about {@code levels} edges deep. */
    public static void deep(long levels, Path folder) throws IOException {
        checkArgument(levels <= MOST_LEVELS, "a model is at most 1e9 levels deep");
        requireEmpty(folder);
        ModelFiles.deep((int) levels).writeTo(folder);
    }

    private static void requireEmpty(Path folder) throws IOException {
        Files.createDirectories(folder);
        try (Stream<Path> files = Files.list(folder)) {
            checkArgument(files.findAny().isEmpty(), "%s is not empty", folder);
        }
    }
}
