package org.reachline.cli.simulation;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.report.Wording;
import org.reachline.model.ClockUnit;
import org.reachline.model.InstancePaths;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.ReactionNames;
import org.reachline.model.Switch;
import org.reachline.model.Transition;
import org.reachline.model.language.diagnostic.Spelling;
import org.reachline.semantics.interpreter.Choice;

/**
 * A user's wish for the next move: {@code NAME... [after WAIT]}, or the number of a listed choice in place of the names.
 * Each method throws {@link IllegalArgumentException}, with advice, if the wish means no move or several.
 *
 * @param after a time, a number of units or {@code latest}; null for the earliest moment
 */
record MoveRequest(
        SimulationView view, List<String> names, @Nullable String after) {
    private static final String LATEST = "latest";

    /** A wait runs to the end of the line, so that one with a blank or a comma in it is named as a wrong time. */
    private static final Pattern TIMED = Pattern.compile("(.*[\\s,])after\\s+((?:[0-9].*)|\\S+)");

    static MoveRequest of(SimulationView view, String text) {
        Matcher timed = TIMED.matcher(" " + text);
        boolean isTimed = timed.matches();
        List<String> names = Words.of(isTimed ? timed.group(1) : text);
        checkArgument(!names.isEmpty(), "say what to take; 'list' shows the choices");
        return new MoveRequest(
                view, names.stream().map(InstancePaths::normalized).toList(), isTimed ? timed.group(2) : null);
    }

    Move byNumber(int number) {
        List<Choice> choices = view.run().choices(SimulationView.MOST_CHOICES);
        checkArgument(
                names.size() == 1 && number >= 1 && number <= choices.size(),
                "there is no choice %s, of %s",
                String.join(" ", names),
                choices.size());
        return atItsMoment(List.of(choices.get(number - 1)));
    }

    /** A switch may be named by its target, and one between modes by its statement. */
    Move switchByName() {
        Model model = view.run().model();
        List<Choice> open = view.run().choices(SimulationView.MOST_CHOICES).stream()
                .filter(choice -> choice.earliest() instanceof Move.Reconfigure(long _, int index)
                        && namesOf(model.switches().get(index), model).anyMatch(name -> names.equals(List.of(name))))
                .toList();
        checkArgument(
                !open.isEmpty(),
                "no switch %s, or to a configuration of that name, is open; 'list' shows the choices",
                String.join(" ", names));
        return atItsMoment(open);
    }

    private static Stream<String> namesOf(Switch change, Model model) {
        String target = model.configurations().get(change.target()).name();
        String ends =
                "[%s,%s]".formatted(model.configurations().get(change.source()).name(), target);
        return Stream.of(
                change.name(), change.name().replace(ends, ""), change.name().replaceFirst("\\[.*", ""), target);
    }

    /** The step that has just these transitions comes before those that have more. A controller's reaction goes by its cause. */
    Move stepByNames() {
        SimulatedRun run = view.run();
        List<String> all = Lists.transform(run.configuration().transitions(), Transition::name);
        List<String> wanted = names.stream().filter(name -> !all.contains(name)).toList();
        List<String> causes =
                all.stream().flatMap(name -> ReactionNames.cause(name).stream()).toList();
        for (String name : wanted) {
            checkArgument(
                    causes.contains(name),
                    "%s has no transition '%s'%s",
                    run.configuration().name(),
                    name,
                    Spelling.suggestion(
                            name,
                            Stream.concat(causes.stream(), all.stream().filter(own -> !ReactionNames.isGenerated(own)))
                                    .distinct()
                                    .toList()));
        }
        List<Integer> step = names.stream()
                .filter(all::contains)
                .map(all::indexOf)
                .distinct()
                .sorted()
                .toList();
        Move exact = new Move.Fire(LATEST.equals(after) || after == null ? 0 : units(after), step);
        if (wanted.isEmpty() && !LATEST.equals(after) && run.canTake(exact)) {
            return exact;
        }
        List<Choice> matching = run.choices(SimulationView.MOST_CHOICES).stream()
                .filter(choice -> choice.earliest() instanceof Move.Fire(long _, List<Integer> fired)
                        && fired.containsAll(step)
                        && fired.stream()
                                .flatMap(index -> ReactionNames.cause(all.get(index)).stream())
                                .toList()
                                .containsAll(wanted))
                .toList();
        checkArgument(
                !matching.isEmpty(),
                "no step fires %s before something else falls due; 'list' shows the choices",
                String.join(" with ", names));
        return atItsMoment(matching);
    }

    private Move atItsMoment(List<Choice> choices) {
        long wait;
        if (after == null) {
            wait = choices.stream()
                    .mapToLong(choice -> choice.earliest().delay())
                    .min()
                    .orElseThrow();
        } else {
            wait = after.equals(LATEST)
                    ? choices.stream().mapToLong(Choice::latest).max().orElseThrow()
                    : units(after);
        }
        List<Choice> possible =
                choices.stream().filter(choice -> choice.allows(wait)).toList();
        checkArgument(
                !possible.isEmpty(),
                "that is possible only after %s",
                Wording.some(choices.stream().map(view::waits).distinct().toList()));
        List<Choice> exact = possible.stream()
                .filter(choice -> Set.copyOf(view.entry(choice).names()).equals(Set.copyOf(names)))
                .toList();
        checkArgument(
                possible.size() == 1 || exact.size() == 1,
                "that could be any of %s; name more of it",
                Wording.some(possible.stream()
                        .map(choice -> "(" + view.action(choice) + ")")
                        .toList()));
        return (exact.isEmpty() ? possible : exact).getFirst().earliest().withDelay(wait);
    }

    private long units(String time) {
        ClockUnit unit = view.run().model().unit();
        Long count = unit != null && ClockUnit.isTime(time)
                ? unit.count(time)
                        .filter(units -> units.bitLength() < Long.SIZE)
                        .map(BigInteger::longValue)
                        .orElse(null)
                : Longs.tryParse(time);
        checkArgument(
                count != null && count >= 0,
                "'after' takes %s, or 'latest', but got '%s'",
                unit == null ? "a whole number" : "a multiple of " + unit + ", without blanks or commas",
                time);
        return count;
    }
}
