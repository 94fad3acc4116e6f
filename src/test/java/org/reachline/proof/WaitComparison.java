package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.math.BigInteger;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.model.Claim;
import org.reachline.model.Property;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.proof.line.StationLine;
import org.reachline.property.PlainVerdicts;
import org.reachline.testing.Models;

/**
 * Holds what one rule for waits proves against the plain definitions. The options {@code reachline.firstSeed} and {@code reachline.seeds} choose the
 * random models.
 */
final class WaitComparison {
    static final String EXACT = "exact, with limits or stages";

    /** The words of each proof, and "bounded" for each wait that has a bound. */
    final Multiset<String> proofs = TreeMultiset.create();

    private final UnaryOperator<StationLine> grouping;
    private final BiConsumer<WaitProof, TimeProofs> rule;

    WaitComparison(UnaryOperator<StationLine> grouping, BiConsumer<WaitProof, TimeProofs> rule) {
        this.grouping = grouping;
        this.rule = rule;
    }

    void compareEach(int usualCount, LongFunction<String> texts) {
        long first = Long.getLong("reachline.firstSeed", 0);
        LongStream.range(first, first + Integer.getInteger("reachline.seeds", usualCount))
                .forEach(seed -> compare(texts.apply(seed)));
    }

    Board compare(String text) {
        ParsedModel parsed = ModelReader.parse(Models.sources(text));
        StationLine line = grouping.apply(new StationLine(parsed.model()));
        Board board = new Board(new ModelQuestions(parsed));
        ModeCluster cluster = LemmaComparison.clusterOf(board, line);
        TimeProofs time = new TimeProofs(board, line);
        WaitFamily.allOpen(board).stream()
                .map(family -> new WaitProof(board, cluster, family))
                .filter(proof -> proof.canBeProved(time))
                .forEach(proof -> rule.accept(proof, time));
        List<Property> waits = parsed.properties().stream()
                .filter(property -> property.claim() instanceof Claim.LeadsTo)
                .toList();
        List<Verdict> verdicts = PlainVerdicts.of(Task.of(parsed.model())
                .withClaims(waits.stream().map(Property::claim).toList()));
        for (int index = 0; index < waits.size(); index++) {
            Verdict truth = verdicts.get(index);
            proofs.add("bounded", truth.holds() && truth.value() != null ? 1 : 0);
            Question question = new Question.PropertyHolds(parsed.properties().indexOf(waits.get(index)));
            if (board.ruling(question).orElse(null) instanceof Ruling.Passed pass) {
                String title = waits.get(index).title() + " by " + pass + "\n" + text;
                assertThat(truth.holds()).as(title).isTrue();
                ProofComparison.compareBounds(pass, truth, title);
                proofs.add(pass.provedBy());
                if (List.of(GrowingSlice.WITH_LIMITS, Stages.WORDS).contains(pass.provedBy())
                        && BigInteger.valueOf(pass.atMost()).equals(truth.value())) {
                    proofs.add(EXACT);
                }
            }
        }
        return board;
    }
}
