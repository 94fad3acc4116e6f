package org.reachline.tools.generate.modes;

import com.google.common.collect.ImmutableMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.reachline.tools.generate.line.Draws;
import org.reachline.tools.generate.night.EditKind;
import org.reachline.tools.generate.night.NightManifest;

/**
 * Writes yesterday's line and a night of revisions, each one edit to an engineer's own copy. The seed draws only the
 * revisions, and a longer night begins with the same ones. Use an instance once.
 */
public final class ModeNightWriter {
    private static final int PROPERTIES = 40;

    /** How often an engineer starts again from yesterday's line. */
    private static final double FRESH_COPY_SHARE = 0.15;

    private static final Map<EditKind, Integer> PERCENT_OF_EDITS = ImmutableMap.of(
            EditKind.TIMING,
            33,
            EditKind.LOGIC,
            31,
            EditKind.REQUIREMENT,
            15,
            EditKind.RENAME,
            5,
            EditKind.COMMENT,
            4,
            EditKind.MISTAKE,
            8,
            EditKind.EXTENSION,
            2,
            EditKind.TYPING_ERROR,
            2);

    private final Map<EditKind, Integer> edits = new LinkedHashMap<>(PERCENT_OF_EDITS);
    private final List<String> engineers = IntStream.rangeClosed(1, NightManifest.ENGINEERS)
            .mapToObj(number -> "engineer" + number)
            .toList();
    private final Map<String, Version> copies = new HashMap<>();
    private final long seed;
    private final Random random;
    private final LineScale scale;
    private final Version yesterday;

    private record Version(String folder, LineDesign design) {}

    public ModeNightWriter(long seed, long largest, boolean withProperties) {
        this.seed = seed;
        random = Draws.seeded(seed);
        scale = LineScale.nearest(largest);
        LineDesign base = LineDesign.base(scale);
        if (withProperties) {
            new ModeRequirements(base).met().stream().limit(PROPERTIES).forEach(base.requirements::add);
        } else {
            edits.remove(EditKind.REQUIREMENT);
        }
        yesterday = new Version(NightManifest.YESTERDAY, base);
    }

    public NightManifest write(int count, Path night) throws IOException {
        DesignFiles.write(yesterday.design(), night.resolve(yesterday.folder()));
        List<NightManifest.Revision> revisions = new ArrayList<>();
        while (revisions.size() < count) {
            revisions.add(writeRevision(NightManifest.folderOf(revisions.size() + 1), night));
        }
        NightManifest manifest = new NightManifest(NightManifest.VERSION, seed, scale.largest(), List.of(), revisions);
        manifest.write(night);
        return manifest;
    }

    private NightManifest.Revision writeRevision(String folder, Path night) throws IOException {
        String engineer = Draws.favouringFirst(engineers, random);
        if (random.nextDouble() < FRESH_COPY_SHARE) {
            copies.remove(engineer);
        }
        Version parent = copies.getOrDefault(engineer, yesterday);
        EditKind kind = Draws.weighted(edits, random);
        LineDesign design = parent.design().copy();
        DesignEditor editor = new DesignEditor(design, yesterday.design(), random);
        Optional<String> description = editor.make(kind);
        while (description.isEmpty()) {
            // An engineer who has renamed everything has nothing left of that kind to do.
            kind = kind == EditKind.RENAME ? EditKind.COMMENT : kind;
            description = editor.make(kind);
        }
        if (kind.isBuiltUpon()) {
            copies.put(engineer, new Version(folder, design));
        }
        DesignFiles.write(design, night.resolve(folder));
        return new NightManifest.Revision(
                folder, engineer, parent.folder(), kind, "line", description.get(), List.of());
    }
}
