package org.reachline.check.job;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Streams;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.check.ConfigurationResult;
import org.reachline.check.Counterexample;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.Reuse;
import org.reachline.check.Undecided;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Share;
import org.reachline.model.task.Work;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.semantics.warning.CycleSample;
import org.reachline.semantics.warning.Warning;
import org.reachline.semantics.warning.Warnings;

/** Joins the complete answers for all entered groups into the verdict on the model. */
final class Verdicts {
    private static final Share NEVER_ENTERED = new Share(BigInteger.ZERO, BigInteger.ZERO, List.of(), false);

    private final ParsedModel parsed;
    private final Map<Goal, Counterexample> counterexamples;

    private final OwnProperties own;
    private final List<PartAnswer> answers;
    private final List<Share> shares = new ArrayList<>();
    private final List<ConfigurationResult> configurations = new ArrayList<>();

    Verdicts(
            ParsedModel parsed,
            List<PartAnswer> answers,
            Map<Goal, Counterexample> counterexamples,
            OwnProperties own) {
        this.parsed = parsed;
        this.counterexamples = counterexamples;
        this.own = own;
        this.answers = answers;
        ListMultimap<Integer, Counterexample> found = ArrayListMultimap.create();
        counterexamples.forEach((goal, counterexample) -> {
            if (counterexample.kind() != Counterexample.Kind.PROPERTY) {
                found.put(goal.configuration(), counterexample);
            }
        });
        Map<Integer, PartAnswer> byConfiguration = new HashMap<>();
        answers.forEach(answer -> answer.shares().keySet().forEach(index -> byConfiguration.put(index, answer)));

        for (int index = 0; index < parsed.model().configurations().size(); index++) {
            PartAnswer answer = byConfiguration.get(index);
            Share share = answer == null
                    ? NEVER_ENTERED
                    : requireNonNull(answer.shares().get(index));
            if (answer == null || share.states().signum() == 0) {
                add(NEVER_ENTERED, List.of(), Reuse.NEVER_ENTERED);
            } else {
                add(
                        share,
                        List.copyOf(found.get(index)),
                        requireNonNull(answer.reuse().get(index)));
            }
        }
    }

    Result.Complete result(
            JobLabel label,
            Work work,
            BuiltInProperties properties,
            CycleSample cycles,
            List<PropertyResult> lostEvents,
            List<UndecidedProperty> doubts,
            List<Undecided> undecided) {
        // The replays may have used up the time, and the verdicts cannot be given without the warnings.
        List<Warning> warnings = Interruption.shielded(() -> Warnings.of(
                parsed,
                shares,
                cycles,
                properties.notKept(answers.stream().flatMap(PartAnswer::findings)),
                own.vacuous().subList(0, parsed.properties().size())));
        boolean edgesKnown = shares.stream().allMatch(share -> share.edges() != null);
        return new Result.Complete(
                label.model(),
                label.job(),
                shares.stream().map(Share::states).reduce(BigInteger.ZERO, BigInteger::add),
                edgesKnown ? shares.stream().map(Share::edges).reduce(BigInteger.ZERO, BigInteger::add) : null,
                configurations.stream().anyMatch(ConfigurationResult::deadlock),
                configurations,
                Stream.concat(
                                new PropertyVerdicts(parsed, properties, shares, counterexamples)
                                        .judge(warnings, lostEvents, doubts).stream(),
                                own
                                        .results(configurations.stream()
                                                .filter(row -> row.states().signum() > 0)
                                                .map(ConfigurationResult::name)
                                                .collect(Collectors.toSet()))
                                        .stream())
                        .toList(),
                Streams.concat(
                                Undecided.ofQuery(parsed.properties()),
                                parsed.unreadToolData().stream().map(Undecided::of),
                                undecided.stream())
                        .toList(),
                warnings,
                label.timed(work),
                null,
                Map.of(),
                null);
    }

    private void add(Share share, List<Counterexample> found, Reuse reuse) {
        String name = parsed.model().configurations().get(shares.size()).name();
        boolean deadlock =
                found.stream().anyMatch(counterexample -> counterexample.kind() == Counterexample.Kind.DEADLOCK);
        configurations.add(new ConfigurationResult(
                name,
                share.states(),
                share.edges(),
                deadlock,
                deadlock && parsed.findingRules().allows(Allowance.DEADLOCK, name),
                found.stream()
                        .map(Counterexample::invariant)
                        .filter(Objects::nonNull)
                        .toList(),
                found,
                reuse));
        shares.add(share);
    }
}
