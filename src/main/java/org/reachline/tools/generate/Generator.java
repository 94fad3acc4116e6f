package org.reachline.tools.generate;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.reachline.tools.generate.family.Family;
import org.reachline.tools.generate.line.Line;
import org.reachline.tools.generate.line.LineText;
import org.reachline.tools.generate.line.ResourceText;
import org.reachline.tools.generate.modes.ModeNightWriter;
import org.reachline.tools.generate.night.NightManifest;
import org.reachline.tools.generate.night.NightWriter;

/** Writes synthetic models. Each method takes a folder that is empty or absent, so that nothing is overwritten. */
public final class Generator {
    private static final long MOST_STATES = 1_000_000_000_000L;
    private static final int MOST_MODES = 5;
    private static final int MOST_REVISIONS = 999;
    private static final int MOST_LEVELS = 1_000_000_000;
    private static final int LEVELS_PER_PART = 9;
    private static final int LARGEST_NET = 10_000;

    /** What a night's model describes. */
    public enum Plant {
        /** Many lines of a few configurations each. */
        LINES,
        /** One line in 40 modes, which switches that keep its parts join. */
        MODES
    }

    private Generator() {}

    /** Writes one line of about {@code states} states in all its modes, and returns the file to check. */
    public static Path line(Family family, long states, int modes, long seed, Path folder) throws IOException {
        checkArgument(states <= MOST_STATES, "a model has at most 1e12 states");
        checkArgument(modes >= 1 && modes <= MOST_MODES, "a line has 1 to %s modes", MOST_MODES);
        Line line =
                family.design("Line", (double) states / (2 * modes - 1), seed).withDegradedModes(modes - 1);
        return writeModel(LineText.alone(line), folder);
    }

    /** Writes yesterday's model, whose largest line or mode has about {@code largest} states, and its revisions. */
    public static NightManifest night(
            Plant plant, long largest, boolean withProperties, int revisions, long seed, Path folder)
            throws IOException {
        checkArgument(largest <= MOST_STATES, "a line has at most 1e12 states");
        checkArgument(revisions >= 1 && revisions <= MOST_REVISIONS, "a night has 1 to %s revisions", MOST_REVISIONS);
        requireEmpty(folder);
        return switch (plant) {
            case LINES -> new NightWriter(seed, largest, withProperties).write(revisions, folder);
            case MODES -> new ModeNightWriter(seed, largest, withProperties).write(revisions, folder);
        };
    }

    /** Writes a narrow model that is about {@code levels} edges deep, and returns the file to check. */
    public static Path deep(long levels, Path folder) throws IOException {
        checkArgument(levels <= MOST_LEVELS, "a model is at most 1e9 levels deep");
        String order = String.valueOf(Math.ceilDiv(levels, LEVELS_PER_PART));
        return writeModel(ResourceText.read(Generator.class, "deep.template").replace("${order}", order), folder);
    }

    /** Writes an untimed net as PNML, and returns the file to check. */
    public static Path net(UntimedNet kind, int size, Path folder) throws IOException {
        checkArgument(size >= 2 && size <= LARGEST_NET, "a net's size is 2 to %s", LARGEST_NET);
        requireEmpty(folder);
        return Files.writeString(folder.resolve("main.pnml"), kind.pnml(size));
    }

    private static Path writeModel(String text, Path folder) throws IOException {
        requireEmpty(folder);
        return Files.writeString(folder.resolve(NightManifest.MAIN), text);
    }

    private static void requireEmpty(Path folder) throws IOException {
        Files.createDirectories(folder);
        try (Stream<Path> files = Files.list(folder)) {
            checkArgument(files.findAny().isEmpty(), "%s is not empty", folder);
        }
    }
}
