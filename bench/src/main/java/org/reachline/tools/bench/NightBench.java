package org.reachline.tools.bench;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.reachline.tools.bench.CheckRun.Answered;
import org.reachline.tools.generate.family.LineClass;
import org.reachline.tools.generate.night.NightManifest;

/** Times a night: all its revisions are given to one {@code check} command. Use an instance once. */
public final class NightBench {
    /** What the store holds when the night starts, and whether it is used. */
    public enum Start {
        WARM,
        COLD,
        NO_REUSE;

        @Override
        public String toString() {
            return Ascii.toLowerCase(name()).replace('_', '-');
        }
    }

    private final NightFolder night;
    private final Start start;
    private final Setup setup;
    private final SavedAnswers saved;
    private final PrintWriter out;
    private final AnswerAudit audit;

    public NightBench(Path night, Start start, Setup setup, SavedAnswers saved, PrintWriter out) throws IOException {
        this.night = NightFolder.read(night);
        this.start = start;
        this.setup = setup;
        this.saved = saved;
        this.out = out;
        this.audit = new AnswerAudit(out);
    }

    /** Times the first {@code revisions}: whole if no classes are given, otherwise each of those classes apart. */
    public AnswerAudit run(int revisions, List<LineClass> classes) throws IOException {
        checkArgument(revisions > 0, "--revisions must be at least 1");
        List<String> folders = night.revisions().stream().limit(revisions).toList();
        if (setup.clusterFile() != null && start != Start.NO_REUSE) {
            out.println("The cluster's store is used as it is: these times hold only if it has not seen this night.");
        }
        Usage total = Usage.NONE;
        for (String file : classes.isEmpty()
                ? List.of(NightManifest.MAIN)
                : classes.stream().map(NightManifest::mainOf).toList()) {
            CheckRun run = time(folders, file);
            for (int index = 0; index < folders.size(); index++) {
                compareRevision(folders.get(index), file, run.jobs().get(index));
            }
            out.println(file + ": " + run.usage().describe());
            new NightFigures(run.answered(), night).describe().forEach(line -> out.println("  " + line));
            out.println("  invalid revisions: " + run.invalid());
            total = total.then(run.usage());
        }
        out.println(
                start + " night of " + folders.size() + " revisions: " + total.describe() + "; " + audit.describe());
        return audit;
    }

    private CheckRun time(List<String> folders, String file) throws IOException {
        List<Path> models = night.models(folders, file);
        List<Path> base = start == Start.WARM ? night.models(List.of(night.base()), file) : List.of();
        try (Testbed testbed = Testbed.open(setup)) {
            if (!base.isEmpty()) {
                CheckRun warming = testbed.check(base, true);
                compare(night.base(), file, warming.jobs().getFirst());
                out.println(night.base() + "/" + file + ", not counted: "
                        + warming.usage().describe());
            }
            return testbed.check(models, start != Start.NO_REUSE);
        }
    }

    /** Engineers submit some revisions that cannot be read, so to refuse one is an answer too. */
    private void compareRevision(String folder, String file, CheckRun.Job job) throws IOException {
        if (job instanceof CheckRun.Unanswered refusal && refusal.isInvalid()) {
            String model = folder + "/" + file;
            audit.answered(model, saved.isInvalid(model).stream().toList());
            saved.offerInvalid(model, start.toString());
        } else {
            compare(folder, file, job);
        }
    }

    private void compare(String folder, String file, CheckRun.Job job) throws IOException {
        String model = folder + "/" + file;
        switch (job) {
            case CheckRun.Unanswered unanswered -> audit.unanswered(model, unanswered);
            case Answered answered -> {
                ComparedAnswer answer = answered.answer();
                Optional<Boolean> agreement = saved.agreement(model, answer)
                        .or(() -> saved.find(folder + "/" + NightManifest.MAIN)
                                .flatMap(whole -> isPartOf(answer, whole)));
                audit.answered(model, agreement.stream().toList());
                saved.offer(model, answer, start.toString());
            }
        }
    }

    /**
     * A line has the same answers with and without the other classes; only the standby configuration differs. Returns
     * nothing if the night does not say which configurations are lines, or the saved answer lists none.
     */
    private Optional<Boolean> isPartOf(ComparedAnswer oneClass, ComparedAnswer whole) {
        if (night.manifest().isEmpty() || whole.configurations().isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(oneClass.configurations().stream()
                .filter(verdict -> night.classOf(verdict.name()).isPresent())
                .allMatch(whole::includes));
    }
}
