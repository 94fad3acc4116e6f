package org.reachline.tools.generate.night;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import org.reachline.tools.generate.line.Draws;

/** Writes yesterday's model and a night of revisions. A longer night begins with the same ones. Use an instance once. */
public final class NightWriter {
    private static final int ENGINEERS = 120;

    /** How many times the size of yesterday's largest line an extended one may have. */
    private static final int MOST_EXTENDED = 2;

    private final long seed;
    private final long largest;
    private final Random random;
    private final List<WorkingCopy> yesterday;
    private final List<Engineer> engineers = new ArrayList<>();

    public NightWriter(long seed, long largest) {
        this.seed = seed;
        this.largest = largest;
        random = Draws.seeded(seed);
        yesterday = FirmPlanner.plan((double) largest, random).stream()
                .map(WorkingCopy::of)
                .toList();
        for (int number = 1; number <= ENGINEERS; number++) {
            // Larger lines have more engineers: the n-th largest about in proportion to 1 / sqrt(n).
            double draw = random.nextDouble();
            WorkingCopy line = yesterday.get((int) (draw * draw * yesterday.size()));
            engineers.add(new Engineer("engineer" + number, line, MOST_EXTENDED * (double) largest, random));
        }
    }

    public NightManifest write(int count, Path night) throws IOException {
        FirmFiles.write(yesterday, night.resolve(NightManifest.YESTERDAY));
        List<NightManifest.Revision> revisions = new ArrayList<>();
        while (revisions.size() < count) {
            String folder = String.format(Locale.ROOT, "r%03d", revisions.size() + 1);
            Optional<Engineer.Submission> submission =
                    Draws.favouringFirst(engineers, random).submit(EditKind.draw(random), folder);
            if (submission.isPresent()) {
                revisions.add(write(submission.get(), folder, night));
            }
        }
        List<NightManifest.Entry> lines =
                yesterday.stream().map(NightManifest.Entry::of).toList();
        NightManifest manifest = new NightManifest(NightManifest.VERSION, seed, largest, lines, revisions);
        manifest.write(night);
        return manifest;
    }

    private NightManifest.Revision write(Engineer.Submission submission, String folder, Path night) throws IOException {
        Edit edit = submission.edit();
        WorkingCopy edited = edit.result();
        List<WorkingCopy> lines = new ArrayList<>();
        List<NightManifest.Entry> changed = new ArrayList<>();
        for (WorkingCopy before : yesterday) {
            WorkingCopy after = before.line().name().equals(edited.line().name())
                    ? edited
                    : new WorkingCopy(edited.library(), before.plan(), before.line());
            lines.add(after);
            if (after.differsFrom(before)) {
                changed.add(NightManifest.Entry.of(after));
            }
        }
        FirmFiles.write(lines, night.resolve(folder));
        return new NightManifest.Revision(
                folder,
                submission.owner(),
                submission.parent(),
                submission.kind(),
                edit.subject(),
                edit.description(),
                changed);
    }
}
