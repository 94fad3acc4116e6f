package org.reachline.bench;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.reachline.bench.CheckRun.Answered;
import org.reachline.generate.NightManifest;
import org.reachline.generate.plant.LineClass;
import org.reachline.generate.text.ModelFiles;

/** Times a generated night: all its revisions are given to one {@code check} command. Use an instance once. */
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

    private final Path night;
    private final NightManifest manifest;
    private final Start start;
    private final Setup setup;
    private final SavedAnswers saved;
    private final PrintWriter out;
    private final Audit audit;

    public NightBench(Path night, Start start, Setup setup, SavedAnswers saved, PrintWriter out) throws IOException {
        this.night = night;
        this.manifest = NightManifest.read(night);
        this.start = start;
        this.setup = setup;
        this.saved = saved;
        this.out = out;
        this.audit = new Audit(out);
    }

    /** Times the first {@code revisions}: whole if no classes are given, otherwise each of those classes apart. */
    public Audit run(int revisions, List<LineClass> classes) throws IOException {
        checkArgument(revisions > 0, "--revisions must be at least 1");
        List<String> folders = manifest.revisions().stream()
                .limit(revisions)
                .map(NightManifest.Revision::folder)
                .toList();
        if (setup.clusterFile() != null && start != Start.NO_REUSE) {
            out.println("The cluster's store is used as it is: these times hold only if it has not seen this night.");
        }
        Usage total = Usage.NONE;
        for (String file : classes.isEmpty()
                ? List.of(ModelFiles.MAIN)
                : classes.stream().map(ModelFiles::mainOf).toList()) {
            CheckRun run = time(folders, file);
            for (int index = 0; index < folders.size(); index++) {
                compare(folders.get(index), file, run.jobs().get(index));
            }
            out.println(file + ": " + run.usage().describe());
            new NightFigures(run.answered(), manifest).describe().forEach(line -> out.println("  " + line));
            total = total.then(run.usage());
        }
        out.println(
                start + " night of " + folders.size() + " revisions: " + total.describe() + "; " + audit.describe());
        return audit;
    }

    private CheckRun time(List<String> folders, String file) throws IOException {
        try (Testbed testbed = Testbed.open(setup)) {
            if (start == Start.WARM) {
                CheckRun yesterday = testbed.check(
                        List.of(night.resolve(NightManifest.YESTERDAY).resolve(file)), true);
                compare(NightManifest.YESTERDAY, file, yesterday.jobs().getFirst());
                out.println("yesterday's " + file + ", not counted: "
                        + yesterday.usage().describe());
            }
            return testbed.check(
                    folders.stream()
                            .map(folder -> night.resolve(folder).resolve(file))
                            .toList(),
                    start != Start.NO_REUSE);
        }
    }

    private void compare(String folder, String file, CheckRun.Job job) throws IOException {
        String model = folder + "/" + file;
        switch (job) {
            case CheckRun.Unanswered unanswered -> audit.unanswered(model, unanswered);
            case Answered answered -> {
                ComparedAnswer answer = answered.answer();
                Optional<Boolean> agreement = saved.find(model)
                        .map(answer::agreesWith)
                        .or(() -> saved.find(folder + "/" + ModelFiles.MAIN).map(whole -> isPartOf(answer, whole)));
                audit.answered(model, agreement.stream().toList());
                saved.offer(model, answer, start.toString());
            }
        }
    }

    /** A line has the same answers with and without the other classes; only the standby configuration differs. */
    private boolean isPartOf(ComparedAnswer oneClass, ComparedAnswer whole) {
        return oneClass.configurations().stream()
                .filter(verdict -> manifest.classOf(verdict.name()).isPresent())
                .allMatch(whole::includes);
    }
}
