package org.reachline.model.language.expansion;

import static org.reachline.model.language.expansion.RandomConstants.literal;
import static org.reachline.model.language.expansion.RandomConstants.upTo;
import static org.reachline.model.language.expansion.RandomConstants.variable;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.reachline.model.language.expansion.RandomConstants.Assignment;
import org.reachline.model.language.expansion.RandomConstants.Phrase;
import org.reachline.model.language.expansion.RandomConstants.Scope;
import org.reachline.model.language.expansion.RandomConstants.Value;
import org.reachline.testing.Dice;

/**
 * Writes a random model twice: with constants, arrays, loops, modes and sizes, and with none of them. A phrase's meaning is
 * here its text when written out. The model has a configuration {@code Base}, an heir of it, and an array {@code Line} over two
 * modes that extends either.
 */
final class RandomShortForms {
    record Pair(String shortForm, String writtenOut) {}

    private record Mode(String name, List<Value> values, Map<Value, Function<Scope, Scope>> effects) {}

    /** Its scope has a variable for each of its modes. */
    private record Configuration(String name, Scope scope, List<Phrase<String>> lines) {}

    private final Dice dice;
    private final RandomConstants constants;
    private final List<String> shortLines = new ArrayList<>();
    private final List<String> writtenLines = new ArrayList<>();
    private final Map<String, String> writtenModules = new LinkedHashMap<>();
    private final List<Configuration> configurations = new ArrayList<>();
    private final List<Mode> modes = new ArrayList<>();
    private final Phrase<String> oven;
    private final Phrase<String> drive;
    private final Phrase<String> rests;

    private RandomShortForms(long seed) {
        dice = new Dice(seed);
        constants = new RandomConstants(dice);
        Phrase<String> hot = phrase("q >= %s", constants.derived());
        oven = join(
                phrase("place p = 1, q  transition heat : p[%s, inf] -> q", variable("time")),
                new Phrase<>("condition hot = " + hot.text(), _ -> ""),
                phrase(
                        "transition cool : q[%s, inf] -> p when not (%s)",
                        constants.derived(), new Phrase<>("hot", hot.meaning())));
        drive = join(
                phrase("place p = 1  transition run : p[%s, inf] -> p", constants.derived("size")),
                loop(upTo(plusOne(variable("size"))), phrase("place %s", element("gear", "j"))),
                branch(
                        compare(variable("size"), literal(dice.between(0, 3))),
                        phrase("place spare = %s", constants.derived("size")),
                        phrase("invariant low : p <= %s", constants.derived())));
        rests = phrase("%s.q <= %s", element("fixed", "n"), constants.atom("n"));
        shortLines.add("module Oven(time) { " + oven.text() + " }");
        shortLines.add("module Drive(size) { " + drive.text() + " }");
        shortLines.add("condition rests[n in 1..3] = " + rests.text());
    }

    static Pair of(long seed) {
        return new RandomShortForms(seed).write();
    }

    private Pair write() {
        Configuration base = plain(
                "Base",
                "",
                new Configuration("", constants.topLevel(), List.of()),
                join(
                        loop(upTo(literal(3)), instance(element("fixed", "j"), "Oven", constants.derived("j"))),
                        phrase(
                                "invariant calm : %s",
                                over("all", " and ", upTo(literal(3)), idle(constants.derived("j"))))));
        Configuration heir =
                plain("Heir", " extends Base", base, instance(phrase("extra"), "Oven", constants.derived()));
        line(dice.chance(0.5) ? base : heir);
        for (Configuration each : configurations) {
            writtenLines.add("configuration %s {\n%s\n}"
                    .formatted(
                            each.name(),
                            join(each.lines().toArray(Phrase<?>[]::new)).in(each.scope())));
        }
        List<Configuration> elements = configurations.subList(2, configurations.size());
        switches("start", "Base -> Heir", List.of(base), (_, target) -> target.equals(heir));
        switches("open", "Heir -> Line", List.of(heir), (_, target) -> elements.contains(target));
        for (int count = dice.between(1, 2); count > 0; count--) {
            modeSwitch("change" + count, elements);
        }
        Phrase<String> topLevel = phrase("initial Base  property safe : AG (%s)", formula());
        shortLines.add(topLevel.text());
        writtenLines.add(topLevel.in(constants.topLevel()));
        writtenModules.forEach((body, name) -> writtenLines.add("module " + name + " { " + body + "\n}"));
        shortLines.addAll(0, constants.declarations());
        return new Pair(String.join("\n", shortLines), String.join("\n", writtenLines));
    }

    private Configuration plain(String name, String inherits, Configuration base, Phrase<String> own) {
        List<Assignment> set = assignments(RandomConstants.NAMES, 0.2);
        shortLines.add("configuration %s%s { %s\n%s }".formatted(name, inherits, listed("set %s", set), own.text()));
        return extend(name, base, base.scope().setting(set), own);
    }

    private Configuration extend(String name, Configuration base, Scope scope, Phrase<String> own) {
        List<Phrase<String>> lines = new ArrayList<>(base.lines());
        lines.add(own);
        configurations.add(new Configuration(name, scope, lines));
        return configurations.getLast();
    }

    /** Each constant belongs to one mode or to the configuration's own lines, since these may not replace each other. */
    private void line(Configuration base) {
        List<List<String>> shares = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        RandomConstants.NAMES.forEach(name -> dice.of(shares).add(name));
        Mode recipe = mode("Recipe", shares.get(0));
        Mode air = mode("Air", shares.get(1));
        List<Assignment> set = assignments(shares.get(2), 0.4);
        Value rareRecipe = dice.of(recipe.values());
        Value rareAir = dice.of(air.values());
        boolean gap = dice.chance(0.4);
        Phrase<List<Value>> range = constants.range();
        Phrase<String> own = join(
                loop(filtered(constants.range()), instance(element("oven", "j"), "Oven", constants.number("j", "Air"))),
                loop(range, instance(element("drive", "j"), "Drive", variable("j"))),
                loop(constants.range(), instance(element("belt", "j"), "Drive", variable("j"))),
                branch(
                        compare(constants.index("Recipe"), constants.index()),
                        instance(phrase("lift"), "Drive", constants.index()),
                        instance(phrase("lift"), "Oven", constants.number("Recipe"))),
                phrase(
                        "invariant load : %s <= %s",
                        over("sum", " + ", range, phrase("%s.p", element("drive", "j"))), constants.atom()));
        shortLines.add("configuration Line[Recipe, Air%s] extends %s { %s\n%s }"
                .formatted(
                        gap ? " where Recipe != " + rareRecipe.name() + " or Air != " + rareAir.name() : "",
                        base.name(),
                        listed("set %s", set),
                        own.text()));
        for (Value first : recipe.values()) {
            for (Value second : air.values()) {
                if (!gap || !first.equals(rareRecipe) || !second.equals(rareAir)) {
                    Scope scope =
                            base.scope().setting(set).with("Recipe", first).with("Air", second);
                    scope = recipe.effects()
                            .get(first)
                            .andThen(air.effects().get(second))
                            .apply(scope);
                    extend(flat("Line[" + first.name() + "," + second.name() + "]"), base, scope, own);
                }
            }
        }
    }

    /** Its values are a plain one, an array of them, and another plain one. */
    private Mode mode(String name, List<String> settable) {
        List<Assignment> last = assignments(settable, 0.7);
        String variable = "m" + name;
        List<Assignment> indexed = assignments(settable, 0.7, variable);
        Phrase<List<Value>> range = upTo(literal(dice.between(1, 2)));
        shortLines.add("mode %1$s = Usual%1$s, Some%1$s[%2$s in %3$s]%4$s, Other%1$s%5$s"
                .formatted(name, variable, range.text(), listed("(%s)", indexed), listed("(%s)", last)));
        Map<Value, Function<Scope, Scope>> effects = new LinkedHashMap<>();
        effects.put(new Value("Usual" + name, 0), scope -> scope);
        for (Value index : range.in(constants.topLevel())) {
            effects.put(
                    new Value("Some" + name + "[" + index.name() + "]", effects.size()),
                    scope -> scope.with(variable, index).setting(indexed));
        }
        effects.put(new Value("Other" + name, effects.size()), scope -> scope.setting(last));
        modes.add(new Mode(name, List.copyOf(effects.keySet()), effects));
        return modes.getLast();
    }

    private List<Assignment> assignments(List<String> names, double chance, String... variables) {
        return names.stream()
                .filter(_ -> dice.chance(chance))
                .map(name -> constants.assignment(name, variables))
                .toList();
    }

    private void modeSwitch(String name, List<Configuration> elements) {
        int which = dice.between(0, 1);
        Mode mode = modes.get(which);
        Mode other = modes.get(1 - which);
        String any = "any " + mode.name();
        String from = dice.chance(0.3) ? any : dice.of(mode.values()).name();
        String to = dice.chance(0.3) ? any : dice.of(mode.values()).name();
        String only = dice.chance(0.3) ? dice.of(other.values()).name() : "";
        boolean loops = from.equals(to) && !from.equals(any) && only.isEmpty();
        switches(
                name,
                from + (only.isEmpty() ? "" : ", " + only) + " -> " + to,
                elements.stream()
                        .filter(source -> from.equals(any) || from.equals(valueOf(source, mode)))
                        .filter(source -> only.isEmpty() || only.equals(valueOf(source, other)))
                        .toList(),
                (source, target) -> elements.contains(target)
                        && (loops || !source.equals(target))
                        && (to.equals(any) || to.equals(valueOf(target, mode)))
                        && valueOf(source, other).equals(valueOf(target, other)),
                mode.name());
    }

    private static String valueOf(Configuration configuration, Mode mode) {
        return configuration.scope().variables().get(mode.name()).name();
    }

    private void switches(
            String name,
            String sides,
            List<Configuration> sources,
            BiPredicate<Configuration, Configuration> leadsTo,
            String... variables) {
        Phrase<String> rest = phrase("when %s" + dice.of("", " keep all"), formula(variables));
        shortLines.add("switch " + name + " : " + sides + " " + rest.text());
        for (Configuration source : sources) {
            configurations.stream()
                    .filter(target -> leadsTo.test(source, target))
                    .forEach(target -> writtenLines.add("switch %1$s_%2$s_%3$s : %2$s -> %3$s %4$s"
                            .formatted(name, source.name(), target.name(), rest.in(source.scope()))));
        }
    }

    /** Speaks only of the instances that every configuration has. */
    private Phrase<String> formula(String... variables) {
        Phrase<Integer> index = constants.index(variables);
        return switch (dice.between(0, 2)) {
            case 0 ->
                new Phrase<>(
                        "rests[" + index.text() + "]", scope -> rests.in(scope.with("n", Value.of(index.in(scope)))));
            case 1 -> over("all", " and ", upTo(index), idle(constants.atom("j")));
            default -> over("any", " or ", upTo(index), idle(constants.atom("j")));
        };
    }

    private Phrase<String> idle(Phrase<Integer> bound) {
        return phrase("%s.p <= %s", element("fixed", "j"), bound);
    }

    /** Instances share a written-out module just if they have the same arguments and numbers, so {@code keep all} keeps the same. */
    private Phrase<String> instance(Phrase<String> name, String module, Phrase<Integer> argument) {
        return new Phrase<>("instance %s : %s(%s)".formatted(name.text(), module, argument.text()), scope -> {
            Value value = Value.of(argument.in(scope));
            String body =
                    module.equals("Oven") ? oven.in(scope.with("time", value)) : drive.in(scope.with("size", value));
            String written =
                    writtenModules.computeIfAbsent(body + " # " + value.name(), _ -> module + writtenModules.size());
            return "instance " + name.in(scope) + " : " + written;
        });
    }

    private Phrase<List<Value>> filtered(Phrase<List<Value>> range) {
        Phrase<Boolean> test = compare(variable("j"), constants.index());
        return new Phrase<>(
                range.text() + " where " + test.text(),
                scope -> range.in(scope).stream()
                        .filter(value -> test.in(scope.with("j", value)))
                        .toList());
    }

    private Phrase<Boolean> compare(Phrase<Integer> left, Phrase<Integer> right) {
        String relation = dice.of("==", "!=", "<", ">=");
        return new Phrase<>(left.text() + " " + relation + " " + right.text(), scope -> switch (relation) {
            case "==" -> left.in(scope).equals(right.in(scope));
            case "!=" -> !left.in(scope).equals(right.in(scope));
            case "<" -> left.in(scope) < right.in(scope);
            default -> left.in(scope) >= right.in(scope);
        });
    }

    private static Phrase<String> branch(Phrase<Boolean> test, Phrase<String> then, Phrase<String> otherwise) {
        return new Phrase<>(
                "if %s { %s } else { %s }".formatted(test.text(), then.text(), otherwise.text()),
                scope -> (test.in(scope) ? then : otherwise).in(scope));
    }

    private static Phrase<String> loop(Phrase<List<Value>> range, Phrase<String> line) {
        return new Phrase<>(
                "for j in %s { %s }".formatted(range.text(), line.text()),
                over("", "\n", range, line).meaning());
    }

    private static Phrase<String> over(String word, String joint, Phrase<List<Value>> range, Phrase<String> part) {
        return new Phrase<>(
                "%s j in %s : %s".formatted(word, range.text(), part.text()),
                scope -> range.in(scope).stream()
                        .map(value -> part.in(scope.with("j", value)))
                        .collect(Collectors.joining(joint)));
    }

    private static Phrase<String> element(String array, String variable) {
        return new Phrase<>(
                array + "[" + variable + "]",
                scope -> flat(array + "[" + scope.variables().get(variable).name() + "]"));
    }

    private static Phrase<Integer> plusOne(Phrase<Integer> number) {
        return new Phrase<>(number.text() + " + 1", scope -> number.in(scope) + 1);
    }

    private static Phrase<String> join(Phrase<?>... lines) {
        return phrase("  %s\n".repeat(lines.length), lines);
    }

    private static Phrase<String> phrase(String format, Phrase<?>... parts) {
        return new Phrase<>(
                format.formatted(Arrays.stream(parts).map(Phrase::text).toArray()),
                scope -> format.formatted(
                        Arrays.stream(parts).map(part -> part.in(scope)).toArray()));
    }

    private static String listed(String format, List<Assignment> assignments) {
        return assignments.isEmpty()
                ? ""
                : format.formatted(assignments.stream().map(Assignment::text).collect(Collectors.joining(", ")));
    }

    private static String flat(String name) {
        return name.replaceAll("[\\[\\],]", "_");
    }
}
