package org.reachline.generate;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.reachline.generate.plant.Line;
import org.reachline.generate.plant.Plant;
import org.reachline.generate.text.ModelFiles;

/** Plays a night: engineers edit yesterday's model or their own last revision, and each result goes into a folder. */
final class NightWriter {
    private static final int ENGINEERS = 120;
    /** No edit takes a configuration's estimate past this multiple of yesterday's largest. */
    private static final double MOST_GROWTH = 1.3;
    /** After this many draws an edit need no longer suit the night's shares. */
    private static final int CHOOSY_DRAWS = 200;
    /** After this many, it may be of any kind. */
    private static final int DRAWS_OF_ONE_KIND = 100;

    /** A revision as its owner remembers it, with the one that it was edited from. */
    private record Draft(
            String folder,
            Plant plant,
            String subject,
            @Nullable Draft parent) {}

    private record Step(Draft parent, Edit edit) {}

    private final long seed;
    private final long largest;
    private final Random random;
    private final Draft yesterday;
    private final Editor editor;
    private final NightLedger ledger;
    private final double sizeLimit;
    private final Map<Integer, Draft> lastByOwner = new HashMap<>();

    NightWriter(long seed, long largest) {
        this.seed = seed;
        this.largest = largest;
        random = Draws.seeded(seed);
        Plant plant = new PlantDesigner((double) largest, random).design();
        yesterday = new Draft(NightManifest.YESTERDAY, plant, "", null);
        editor = new Editor(plant, random);
        ledger = new NightLedger(plant);
        sizeLimit = MOST_GROWTH * ledger.largestOf(plant);
    }

    NightManifest write(int count, Path night) throws IOException {
        ModelFiles.ofPlant(yesterday.plant()).writeTo(night.resolve(yesterday.folder()));
        List<NightManifest.Revision> revisions = new ArrayList<>();
        for (int number = 1; number <= count; number++) {
            int owner = random.nextInt(1, ENGINEERS + 1);
            Step step = nextStep(lastByOwner.getOrDefault(owner, yesterday));
            Edit edit = step.edit();
            Plant plant = edit.result();
            String folder = String.format(Locale.ROOT, "r%03d", number);
            lastByOwner.put(owner, new Draft(folder, plant, edit.subject(), step.parent()));
            ledger.add(plant);
            ModelFiles.ofPlant(plant).writeTo(night.resolve(folder));
            revisions.add(new NightManifest.Revision(
                    folder,
                    String.format(Locale.ROOT, "engineer%03d", owner),
                    step.parent().folder(),
                    edit.kind(),
                    edit.subject(),
                    edit.description(),
                    entries(plant, line -> ledger.isChanged(line, plant))));
        }
        NightManifest manifest = new NightManifest(
                NightManifest.VERSION,
                seed,
                largest,
                ledger.totals(),
                entries(yesterday.plant(), _ -> true),
                revisions);
        manifest.write(night);
        return manifest;
    }

    /** The loop ends because yesterday's model can always be given a rename. */
    private Step nextStep(Draft last) {
        EditKind kind = EditKind.draw(random);
        Draft beforeLast = last.parent();
        if (kind == EditKind.REVERT && beforeLast != null) {
            return new Step(last, new Edit(kind, last.subject(), "undo " + last.folder(), beforeLast.plant()));
        }
        for (int draws = 0; ; draws++) {
            Draft parent = random.nextBoolean() ? last : yesterday;
            boolean anyShare = draws >= CHOOSY_DRAWS;
            Optional<Edit> edit = editor.draw(draws < DRAWS_OF_ONE_KIND ? kind : EditKind.draw(random), parent.plant())
                    .filter(drawn -> ledger.largestOf(drawn.result()) <= sizeLimit)
                    .filter(drawn -> anyShare || kind == EditKind.RENAME || ledger.suits(drawn.result()));
            if (edit.isPresent()) {
                return new Step(parent, edit.get());
            }
        }
    }

    private static List<NightManifest.Entry> entries(Plant plant, Predicate<Line> wanted) {
        return plant.lines().stream()
                .filter(wanted)
                .flatMap(line -> NightManifest.Entry.of(line, plant.library()).stream())
                .toList();
    }
}
