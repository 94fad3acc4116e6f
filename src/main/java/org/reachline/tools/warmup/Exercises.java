package org.reachline.tools.warmup;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.CheckOptions.Method;
import org.reachline.tools.generate.Generator;
import org.reachline.tools.generate.Milliseconds;
import org.reachline.tools.generate.family.Family;
import org.reachline.tools.generate.night.NightManifest;

/**
 * What a node practises, the most needed first. The compiler leaves out the branches that it has not seen taken, and
 * starts again when one is, so many models of all kinds serve better than one large one.
 *
 * <p>A group keeps its owners only on a wide search, and tables grow and are collected only in a long one. So some lines
 * are too large to finish. The allowances add up to 45 s.
 */
final class Exercises {
    /** The fewest nodes whose batches take more than one hop. */
    private static final int RELAYING_NODES = 7;

    private static final int REVISIONS = 10;
    private static final long NIGHT_STATES = 3_000;
    private static final long CHECKPOINT_MILLIS = 500;

    private Exercises() {}

    static List<Exercise> all() {
        return List.of(
                // The first two load most classes.
                exercise(line(Family.FIFO, 1e6, 1), explored(2), 5),
                exercise(Exercises::night, CheckOptions.DEFAULT, 6),
                exercise(inMilliseconds(Exercises::night), explored(1), 3),
                exercise(line(Family.PLC, 1e8, 1), explored(2), 4),
                exercise(inMilliseconds(line(Family.PRESS, 1e8, 1)), explored(2), 3),
                exercise(line(Family.TRANSFER, 3e6, 1), explored(RELAYING_NODES), 3),
                exercise(line(Family.SAFETY, 1e7, 2), asWords(), 3),
                exercise(line(Family.TRANSFER, 1e8, 1), asWords(), 2),
                exercise(line(Family.PLC, 1e8, 1), asWords(), 2),
                exercise(line(Family.PALLETS, 1e7, 1), explored(2), 2),
                exercise(line(Family.ROTARY, 1e8, 1), composed(), 2),
                exercise(line(Family.PRESS, 1e7, 1), explored(1), 2),
                exercise(line(Family.SAFETY, 1e8, 2), composed(), 2),
                exercise(line(Family.AGV, 1e7, 2), explored(1), 2),
                exercise(line(Family.ROTARY, 1e6, 2), explored(2), 2),
                exercise(new RingNet(4, 4, 3), explored(2), 1),
                exercise(new RingNet(11, 3, 1), explored(3), 1));
    }

    static CheckOptions explored(int nodes) {
        return new CheckOptions(true, Method.AUTO, nodes, CheckOptions.DEFAULT.maxStates(), false, CHECKPOINT_MILLIS);
    }

    private static CheckOptions asWords() {
        return new CheckOptions(true, Method.WORDS, 2, CheckOptions.DEFAULT.maxStates(), false, CHECKPOINT_MILLIS);
    }

    private static CheckOptions composed() {
        return new CheckOptions(true, Method.COMPOSE, 0, CheckOptions.DEFAULT.maxStates(), false, CHECKPOINT_MILLIS);
    }

    private static Exercise exercise(Exercise.Models models, CheckOptions options, int seconds) {
        return new Exercise(models, options, Duration.ofSeconds(seconds));
    }

    private static Exercise.Models line(Family family, double states, int modes) {
        return folder -> List.of(Generator.line(family, (long) states, modes, Family.COUNTED_SEED, folder));
    }

    /** Such models are searched and judged as zones. */
    private static Exercise.Models inMilliseconds(Exercise.Models inTenths) {
        return folder -> {
            List<Path> models = inTenths.writeTo(folder);
            Milliseconds.rewrite(folder, Family.COUNTED_SEED);
            return models;
        };
    }

    private static List<Path> night(Path folder) throws IOException {
        return Generator.night(Generator.Plant.LINES, NIGHT_STATES, true, REVISIONS, 0, folder).revisions().stream()
                .map(revision -> folder.resolve(revision.folder(), NightManifest.MAIN))
                .toList();
    }
}
