package org.reachline.model.language.text;

import static java.util.stream.Collectors.joining;

import com.google.common.primitives.Ints;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.reachline.model.ClockUnit;
import org.reachline.model.Formula;
import org.reachline.model.Instance;
import org.reachline.model.language.syntax.Arithmetic;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.Expression;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Numeral;
import org.reachline.model.language.syntax.Operand;
import org.reachline.model.language.syntax.PropertyExpression;
import org.reachline.model.language.syntax.Reference;

/**
 * Writes the members of one block in a normal form: without defaults, with constants worked out, and with every list
 * whose order means nothing sorted. Members with equal text mean the same.
 */
final class MemberText {
    private final Constants constants;
    private final Map<String, String> renames;
    private final Function<Reference, String> paths;
    private final @Nullable ClockUnit unit;
    private final Set<String> parameters = new HashSet<>();
    private final Set<String> places = new HashSet<>();

    /** Writes each of the block's own names that is a key of {@code renames} as its value. */
    MemberText(List<Member> block, Constants constants, Map<String, String> renames) {
        this(block, constants, renames, Reference::text, null);
    }

    /** Also has {@code paths} write each path into an instance. With a unit, times are written as times. */
    MemberText(
            List<Member> block,
            Constants constants,
            Map<String, String> renames,
            Function<Reference, String> paths,
            @Nullable ClockUnit unit) {
        this.unit = unit;
        this.paths = paths;
        this.constants = constants;
        this.renames = renames;
        for (Member member : block) {
            if (member instanceof Member.Parameter(Name name)) {
                parameters.add(name.text());
            } else if (member instanceof Member.Place place) {
                places.add(place.name().text());
            }
        }
    }

    /** Returns the start of a member's text that identifies it in its block, and the rest. */
    Map.Entry<String, String> of(Member member) {
        return switch (member) {
            case Member.Parameter(Name name) -> Map.entry("parameter " + local(name), "");
            case Member.Input input ->
                Map.entry(
                        "input " + word(input.signal()) + " " + input.name().text(),
                        input.required() ? " (required)" : "");
            case Member.EventOutput output ->
                Map.entry("output event " + output.name().text(), " = " + sorted(output.sources(), this::path, " or "));
            case Member.ConditionOutput output ->
                Map.entry("output condition " + output.name().text(), " = " + condition(output.value()));
            case Member.Place place ->
                Map.entry("place " + local(place.name()), unless(" = 0", " = " + number(place.tokens())));
            case Member.Transition transition ->
                Map.entry("transition " + local(transition.name()), transition(transition));
            case Member.Instance instance ->
                Map.entry(
                        "instance " + instance.name().text(),
                        " : " + Instance.withoutSizes(instance.module().text())
                                + unless(
                                        "()",
                                        instance.arguments().stream()
                                                .map(this::quantity)
                                                .collect(joining(", ", "(", ")"))));
            case Member.Invariant invariant ->
                Map.entry("invariant " + invariant.name().text(), " : " + formula(invariant.formula()));
            case Member.LocalProperty(Declaration.Property property) ->
                Map.entry("property " + property.name().text(), " : " + property(property));
            case Member.LocalFairness(Declaration.Fairness line) ->
                Map.entry((line.rare() ? "rare " : "fair ") + path(line.transition()), "");
            case Member.PropertyRemoval(Name property) -> Map.entry("remove property " + property.text(), "");
            case Member.Assignment(Name constant, Operand value) ->
                Map.entry("set " + constant.text(), " = " + quantity(value));
            case Member.DerivedConstant(Name constant, var value) ->
                Map.entry(
                        "constant " + constant.text(),
                        constants.hasValue(constant) ? " = " + quantity(value.get()) : " without a value");
            case Member.MayNeverFire(Name transition) -> Map.entry("allow never_fires for " + local(transition), "");
            case Member.Connection connection -> Map.entry("connect " + connection.text(), "");
            case Member.Disconnection(Member.Connection connection) -> Map.entry("disconnect " + connection.text(), "");
            case Member.Removal(Name instance) -> Map.entry("remove " + instance.text(), "");
            case Member.InvariantRemoval(Name invariant) -> Map.entry("remove invariant " + invariant.text(), "");
        };
    }

    String formula(Expression formula) {
        return switch (formula) {
            case Expression.Not(Expression operand) -> "not " + nested(operand);
            case Expression.And(List<Expression> parts) -> sorted(parts, this::nested, " and ");
            case Expression.Or(List<Expression> parts, boolean _) -> sorted(parts, this::nested, " or ");
            case Expression.Marked(Reference place) -> path(place);
            case Expression.Comparison comparison ->
                sorted(comparison.left(), this::term, " + ")
                        + sign(comparison.relation())
                        + sorted(comparison.right(), this::term, " + ");
        };
    }

    String property(Declaration.Property property) {
        Operand least = property.least();
        Operand limit = property.limit();
        return formulas(property)
                + (least == null ? "" : " after " + time(least))
                + (limit == null ? "" : " within " + time(limit));
    }

    /** Writes a property without its bounds. */
    String formulas(Declaration.Property property) {
        PropertyExpression response = property.response();
        return formula(property.formula()) + (response == null ? "" : " leads to " + formula(response));
    }

    private String formula(PropertyExpression formula) {
        return switch (formula) {
            case PropertyExpression.Atom(Expression test) -> {
                String text = formula(test);
                yield text.equals(PropertyExpression.Deadlock.WORD) ? '"' + text + '"' : text;
            }
            case PropertyExpression.Bracketed(PropertyExpression.Atom name) -> "(" + formula(name) + ")";
            case PropertyExpression.Deadlock(Name word) -> word.text();
            case PropertyExpression.In in -> "in " + in.written().text();
            case PropertyExpression.Live(Reference path) -> "live " + path(path);
            case PropertyExpression.Applied applied ->
                applied.loneMode()
                        .map("in "::concat)
                        .orElseGet(() -> applied.operator()
                                .spell(applied.parts().stream().map(this::formula)));
        };
    }

    private String transition(Member.Transition transition) {
        return (transition.anytime() ? " (anytime)" : "")
                + (" : " + sorted(transition.takes(), this::arc, " + ")).stripTrailing()
                + (" -> " + sorted(transition.puts(), this::arc, " + ")).stripTrailing()
                + unless(" when ", " when " + condition(transition.guard()))
                + unless(
                        " on ",
                        " on "
                                + sorted(
                                        transition.triggers(),
                                        this::local,
                                        transition.needsAllTriggers() ? " and " : " or "));
    }

    private String arc(Member.Arc arc) {
        String latest = arc.latest() == null ? "inf" : time(arc.latest());
        return unless("1 * ", number(arc.weight()) + " * ")
                + local(arc.place())
                + unless("[0, inf]", "[" + time(arc.earliest()) + ", " + latest + "]");
    }

    String condition(Member.Condition condition) {
        return switch (condition) {
            case Member.Test test -> test(test);
            case Member.Junction(boolean needsAll, List<Member.Condition> parts)
            when !needsAll && parts.isEmpty() -> "(never)";
            case Member.Junction(boolean needsAll, List<Member.Condition> parts) ->
                sorted(
                        parts,
                        part -> part instanceof Member.Junction ? "(" + condition(part) + ")" : condition(part),
                        needsAll ? " and " : " or ");
        };
    }

    private String test(Member.Test test) {
        String threshold = test.threshold() == null ? "1" : number(test.threshold());
        if (threshold.equals("1")) {
            return (test.positive() ? "" : "not ") + path(test.subject());
        }
        return path(test.subject()) + (test.positive() ? " >= " : " < ") + threshold;
    }

    private String nested(Expression part) {
        return part instanceof Expression.And || part instanceof Expression.Or
                ? "(" + formula(part) + ")"
                : formula(part);
    }

    private String term(Operand term) {
        return term instanceof Reference place && places.contains(place.text()) ? path(place) : number(term);
    }

    String number(Operand number) {
        return number.terms().allMatch(this::isKnown)
                ? Integer.toString(Arithmetic.evaluate(number, constants::value))
                : unevaluated(number);
    }

    /** Writes a number that may be a time or a count. */
    String quantity(Operand number) {
        boolean isTime = unit != null
                && number.terms().allMatch(this::isKnown)
                && UnitChecker.dimension(number, constants::dimension) == Numeral.Dimension.TIME;
        return isTime ? time(number) : number(number);
    }

    /** Writes a number that is a time. Zero needs no unit. */
    String time(Operand number) {
        String text = number(number);
        Integer units = Ints.tryParse(text);
        return units == null || units == 0 ? text : ClockUnit.format(units, unit);
    }

    /** A part of a sum may be out of range on its own, so it is not worked out. */
    private String unevaluated(Operand number) {
        if (number instanceof Arithmetic(Operand first, List<Arithmetic.Operation> rest)) {
            return rest.stream()
                    .map(operation -> sign(operation.operator()) + unevaluated(operation.operand()))
                    .collect(joining("", "(" + unevaluated(first), ")"));
        }
        return isKnown(number) ? quantity(number) : path((Reference) number);
    }

    private boolean isKnown(Operand term) {
        return !(term instanceof Reference name)
                || (name.isLocal() && !parameters.contains(name.text()) && constants.has(name.first()));
    }

    private String path(Reference path) {
        return path.isLocal() ? local(path.first()) : paths.apply(path);
    }

    private String local(Name name) {
        return renames.getOrDefault(name.text(), name.text());
    }

    private static <T> String sorted(List<T> items, Function<T, String> text, String separator) {
        return items.stream().map(text).sorted().collect(joining(separator));
    }

    private static String unless(String usual, String text) {
        return text.equals(usual) ? "" : text;
    }

    private static String word(Member.Signal signal) {
        return signal.name().toLowerCase(Locale.ROOT);
    }

    private static String sign(Arithmetic.Operator operator) {
        return switch (operator) {
            case PLUS -> " + ";
            case MINUS -> " - ";
            case TIMES -> " * ";
            case MODULO -> " mod ";
        };
    }

    private static String sign(Formula.Relation relation) {
        return switch (relation) {
            case LESS -> " < ";
            case AT_MOST -> " <= ";
            case EQUAL -> " == ";
            case UNEQUAL -> " != ";
            case AT_LEAST -> " >= ";
            case GREATER -> " > ";
        };
    }
}
