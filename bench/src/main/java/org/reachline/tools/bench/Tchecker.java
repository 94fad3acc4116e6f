package org.reachline.tools.bench;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.reachline.model.Formula;
import org.reachline.model.Invariant;
import org.reachline.model.Model;
import org.reachline.model.language.ModelReader;
import org.reachline.tools.translate.TimedAutomataWriter;

/** TChecker's search of zones, which has one thread and counts no states. It must prove the invariants that Reachline did. */
record Tchecker() implements PeerChecker {
    private static final Pattern VERDICT = Pattern.compile("REACHABLE (true|false)");

    /** There are far fewer zones than states, and a large table takes long to clear. */
    private static final int LARGEST_TABLE_BITS = 20;

    @Override
    public String name() {
        return "TChecker";
    }

    @Override
    public List<String> programs() {
        return List.of("tck-reach");
    }

    @Override
    public void translate(Path file, ComparedAnswer answer, Path folder) throws IOException {
        checkArgument(!ModelReader.looksLikeNet(file), "it is for timed plants");
        Model model = ModelReader.read(file);
        List<String> violated = answer.configurations().getFirst().violated();
        Formula proved = new Formula.And(model.configurations().getFirst().invariants().stream()
                .filter(invariant -> !violated.contains(invariant.name()))
                .map(Invariant::formula)
                .toList());
        Files.writeString(folder.resolve("plant.tck"), TimedAutomataWriter.write(model, proved));
    }

    @Override
    public List<String> searches(ComparedAnswer answer) {
        return List.of("tck-reach -a aLU-covreach -s bfs --table-size %s -l %s plant.tck"
                .formatted(
                        (1 << Math.min(LARGEST_TABLE_BITS, PeerChecker.tableBits(answer))) - 1,
                        TimedAutomataWriter.VIOLATED));
    }

    @Override
    public Pattern result() {
        return VERDICT;
    }

    @Override
    public boolean agrees(MatchResult violated, ComparedAnswer answer) {
        return violated.group(1).equals("false");
    }
}
