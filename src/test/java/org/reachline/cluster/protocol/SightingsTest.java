package org.reachline.cluster.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.check.Answer;
import org.reachline.check.Source;
import org.reachline.model.Move;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.model.task.Work;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

final class SightingsTest {
    @Test
    void anAnswerSoFarTravelsWithItsShortPathsAndOutlastsAnAttemptThatHasNone() {
        Outcome counted = PlainExplorer.explore(Task.of(Models.parse(Models.PUSHER)));
        Outcome traced =
                new Outcome(true, counted.shares(), List.of(violation(0, 5), violation(1, 200_000)), counted.work());
        Sightings first = Sightings.of(List.of(), Optional.of(new Answer(traced, Source.EXPLORED, List.of())));
        Sightings restarted = Sightings.of(List.of(), Optional.empty());

        Sightings received = sent(restarted).orMore(sent(first)).orMore(sent(restarted));

        Outcome interim = received.unpackInterim().orElseThrow().outcome();
        assertThat(interim.shares()).isEqualTo(counted.shares());
        assertThat(interim.witnesses())
                .extracting(witness -> witness.moves().size())
                .containsExactly(5, 0);
    }

    @Test
    void theVerdictsSoFarOutlastAnAttemptThatHasFewer() {
        Sightings received = judged(0).orMore(judged(2)).orMore(judged(1));

        assertThat(received.unpackInterim().orElseThrow().outcome().undecidedClaims())
                .isEqualTo(1);
    }

    private static Sightings judged(int ofThree) {
        List<Verdict> verdicts = IntStream.range(0, 3)
                .mapToObj(claim -> claim < ofThree ? new Verdict(true, null, null) : Verdict.UNDECIDED)
                .toList();
        Outcome outcome = new Outcome(true, List.of(), List.of(), Work.NONE, verdicts, true);
        return sent(Sightings.of(List.of(), Optional.of(new Answer(outcome, Source.EXPLORED, List.of()))));
    }

    private static Sightings sent(Sightings sightings) {
        return Packed.ofValue(sightings).unpack(Sightings.class);
    }

    private static Witness violation(int invariant, int moves) {
        return new Witness(
                new Goal(Goal.Kind.INVARIANT, 0, invariant),
                0,
                Collections.nCopies(moves, new Move.Fire(0, List.of(0))));
    }
}
