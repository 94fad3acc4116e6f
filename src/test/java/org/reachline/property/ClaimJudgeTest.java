package org.reachline.property;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.reachline.model.Formula;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Work;
import org.reachline.platform.store.Cbor;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.testing.RandomClaims;

class ClaimJudgeTest {
    static LongStream seeds() {
        return LongStream.range(0, 120);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theVerdictsOnACanonicalTaskAreThoseOfTheDefinitions(long seed) {
        Task task = RandomClaims.task(seed);
        CanonicalTask canonical = CanonicalTask.of(task);
        Task decoded = CanonicalTask.decode(canonical.bytes());
        Interpreter interpreter = new Interpreter(decoded.model());

        List<Verdict> verdicts = ClaimJudge.judge(decoded, new InterpretedSets(interpreter, interpreter.initial()));

        Outcome sent = Cbor.read(
                Cbor.write(new Outcome(true, List.of(), List.of(), Work.NONE, verdicts, false)), Outcome.class);
        PlainVerdicts.assertRight(task, canonical.restore(sent).verdicts());
    }

    @Test
    void anOperationCanBeSent() {
        Formula.Sum sum = new Formula.Sum(List.of(1, 2), 3);
        Formula comparison = new Formula.Comparison(sum, Formula.Relation.LESS, sum);
        for (SetOperation operation : List.of(
                new SetOperation.Marking(
                        List.of(Formula.always(), new Formula.Not(new Formula.Or(List.of(comparison))))),
                new SetOperation.AtRest())) {
            assertThat(Cbor.read(Cbor.write(operation), SetOperation.class)).isEqualTo(operation);
        }
    }
}
