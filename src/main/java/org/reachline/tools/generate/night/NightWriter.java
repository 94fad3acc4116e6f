package org.reachline.tools.generate.night;

import com.google.common.collect.ImmutableMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.reachline.tools.generate.line.Draws;

/** Writes yesterday's model and a night of revisions. A longer night begins with the same ones. Use an instance once. */
public final class NightWriter {
    /** How many times the size of yesterday's largest line an extended one may have. */
    private static final int MOST_EXTENDED = 2;

    /** Of a hundred revisions that edit the nets. Only small lines can be extended, so that is rarer than it says. */
    private static final Map<EditKind, Integer> NET_EDITS = ImmutableMap.of(
            EditKind.TIMING,
            41,
            EditKind.NEW_TRANSITION,
            16,
            EditKind.REWIRING,
            10,
            EditKind.RENAME,
            10,
            EditKind.COMMENT,
            5,
            EditKind.REVERT,
            8,
            EditKind.MISTAKE,
            8,
            EditKind.EXTENSION,
            2);

    /** Beside each hundred of those. */
    private static final int REQUIREMENT_EDITS = 11;

    private final Map<EditKind, Integer> edits = new LinkedHashMap<>(NET_EDITS);
    private final long seed;
    private final long largest;
    private final Random random;
    private final List<WorkingCopy> yesterday;
    private final List<Engineer> engineers = new ArrayList<>();

    public NightWriter(long seed, long largest, boolean withProperties) {
        edits.put(EditKind.REQUIREMENT, withProperties ? REQUIREMENT_EDITS : 0);
        this.seed = seed;
        this.largest = largest;
        random = Draws.seeded(seed);
        yesterday = FirmPlanner.plan((double) largest, withProperties, random).stream()
                .map(WorkingCopy::of)
                .toList();
        for (int number = 1; number <= NightManifest.ENGINEERS; number++) {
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
            String folder = NightManifest.folderOf(revisions.size() + 1);
            Optional<Engineer.Submission> submission =
                    Draws.favouringFirst(engineers, random).submit(Draws.weighted(edits, random), folder);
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
            WorkingCopy after =
                    before.line().name().equals(edited.line().name()) ? edited : before.withLibrary(edited.library());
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
