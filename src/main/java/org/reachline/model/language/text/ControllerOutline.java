package org.reachline.model.language.text;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.model.ReactionNames;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Numeral;
import org.reachline.model.language.syntax.Reference;

/**
 * Reduces a module that was made from function blocks to what a model's text can say of it. The result cannot be run.
 *
 * <p>In the module itself an output stands for numbered places and transitions, and a comparison of a {@link org.reachline.model.SpreadVariable}
 * for the values that happen to occur. Any edit of a block changes those. In the outline each output is a place or transition of its own
 * name, and each variable one place, so a requirement that is resolved there says only what was written.
 */
public final class ControllerOutline {
    private static final String OUTPUT = "output ";

    private ControllerOutline() {}

    /** Returns any other module as it is. */
    public static Declaration.ModuleType of(Declaration.ModuleType module) {
        if (module.members().stream()
                .noneMatch(member -> member instanceof Member.Place place
                        && place.name().text().equals(ReactionNames.READY))) {
            return module;
        }
        // The place of a value counts for its variable only if it follows it.
        Map<Boolean, List<Member>> byValue = module.members().stream()
                .flatMap(ControllerOutline::outline)
                .collect(Collectors.partitioningBy(member -> member instanceof Member.Place place
                        && place.name().text().contains("=")));
        return new Declaration.ModuleType(
                module.name(),
                Stream.of(true, false)
                        .flatMap(first -> requireNonNull(byValue.get(first)).stream())
                        .toList());
    }

    private static Stream<Member> outline(Member member) {
        return switch (member) {
            case Member.Transition transition ->
                ReactionNames.canBeWritten("module." + transition.name().text())
                        ? Stream.of(step(transition.name()))
                        : Stream.empty();
            case Member.MayNeverFire _ -> Stream.empty();
            case Member.EventOutput(Name name, var _) ->
                Stream.of(step(sourceOf(name).first()), new Member.EventOutput(name, List.of(sourceOf(name))));
            case Member.ConditionOutput(Name name, var _) ->
                Stream.of(
                        new Member.Place(sourceOf(name).first(), new Numeral(0, name.location())),
                        new Member.ConditionOutput(name, new Member.Test(sourceOf(name), null, true)));
            default -> Stream.of(member);
        };
    }

    private static Reference sourceOf(Name output) {
        return new Reference(List.of(new Name(OUTPUT + output.text(), output.location())));
    }

    private static Member step(Name name) {
        return new Member.Transition(
                name, List.of(), List.of(), new Member.Junction(true, List.of()), List.of(), false, true);
    }
}
