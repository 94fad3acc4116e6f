package org.reachline.model.language.pnml;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import java.io.InputStream;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import javax.xml.stream.XMLStreamException;
import org.reachline.model.Claim;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.model.StateFormula;
import org.reachline.model.Transition;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.text.PropertyResolver;

/** Reads the Model Checking Contest's formulas on reachability, CTL and upper bounds, for a place/transition net. */
public final class FormulaReader {
    private static final Set<String> WITH_TEXT = Set.of("place", "transition", "integer-constant", "strength");
    private static final Set<String> CONSTANTS = Set.of("true", "false", "deadlock");
    private static final Set<String> LISTS =
            Set.of("conjunction", "disjunction", "is-fireable", "tokens-count", "place-bound");

    private final Map<String, Integer> places = new HashMap<>();
    private final Map<String, Transition> transitions;
    private final LimitedTotal budget = new LimitedTotal(Limit.ELEMENTS);

    private FormulaReader(Configuration net) {
        net.places().forEach(place -> places.put(place.name(), places.size()));
        transitions = Maps.uniqueIndex(net.transitions(), Transition::name);
    }

    /** Throws {@link ModelException} for anything else. The caller limits the length of the content. */
    public static List<Property> read(String file, InputStream content, Model model) {
        return XmlCursor.read(
                file, content, new FormulaReader(model.configurations().getFirst())::document);
    }

    private List<Property> document(XmlCursor xml) throws XMLStreamException {
        xml.nextChild();
        Element root = xml.start();
        if (!root.name().equals("property-set")) {
            throw root.error(
                    "this XML holds no formulas: its root element is <" + root.name() + ">, not <property-set>");
        }
        Map<String, Property> properties = new LinkedHashMap<>();
        while (xml.nextChild()) {
            Element element = xml.readWhole();
            Name id = name(only(element, "id"));
            requireNothingIgnored(only(element, "formula"));
            Element formula = only(only(element, "formula"));
            Property first = properties.putIfAbsent(
                    id.text(), PropertyResolver.ownProperty(id, claim(formula), spelling(formula)));
            if (first != null) {
                throw id.repeats(new Name(first.name(), first.location()));
            }
        }
        // Reading on to the end finds a second document, and makes gzip verify its checksum.
        xml.nextChild();
        if (properties.isEmpty()) {
            throw root.error("<property-set> has no <property>");
        }
        return List.copyOf(properties.values());
    }

    /** Refuses a formula with text, attributes or operands that its operators would not look at, or without operands. */
    private static void requireNothingIgnored(Element element) {
        String tag = "<" + element.name() + ">";
        if (element.attributes().keySet().stream().anyMatch(name -> !name.startsWith("xml"))) {
            throw element.error(tag + " has an attribute, which is not supported in a formula");
        }
        if (!WITH_TEXT.contains(element.name()) && !element.text().isBlank()) {
            throw element.error(tag + " has bare text; a name belongs in <place> or <transition>");
        }
        if (WITH_TEXT.contains(element.name()) || CONSTANTS.contains(element.name())) {
            if (!element.children().isEmpty()) {
                throw element.error(tag + " takes no operand");
            }
        } else if (element.children().isEmpty() && LISTS.contains(element.name())) {
            throw element.error(tag + " needs at least one operand");
        }
        element.children().forEach(FormulaReader::requireNothingIgnored);
    }

    private Claim claim(Element formula) {
        return formula.name().equals("place-bound")
                ? new Claim.Bound(List.of(tokens(formula)))
                : new Claim.Holds(formula(formula));
    }

    private StateFormula formula(Element element) {
        budget.spend(1, element.location());
        return switch (element.name()) {
            case "true" -> marking(Formula.always());
            case "false" -> marking(new Formula.Not(Formula.always()));
            case "deadlock" -> new StateFormula.Deadlock();
            case "negation" -> StateFormula.not(formula(only(element)));
            case "conjunction" ->
                StateFormula.and(element.children().stream().map(this::formula).toList());
            case "disjunction" ->
                StateFormula.or(element.children().stream().map(this::formula).toList());
            case "exists-path" -> quantified(true, only(element));
            case "all-paths" -> quantified(false, only(element));
            case "is-fireable" ->
                marking(new Formula.Or(
                        element.children().stream().map(this::enabled).toList()));
            case "integer-le" -> {
                if (element.children().size() != 2) {
                    throw element.error("<integer-le> needs two operands");
                }
                yield marking(new Formula.Comparison(
                        sum(element.children().getFirst()),
                        Formula.Relation.AT_MOST,
                        sum(element.children().getLast())));
            }
            default -> throw unsupported(element);
        };
    }

    private StateFormula quantified(boolean exists, Element path) {
        if (path.name().equals("until")) {
            path.children().forEach(FormulaReader::requirePartOfStrongUntil);
            StateFormula through = formula(only(only(path, "before")));
            StateFormula goal = formula(only(only(path, "reach")));
            return exists ? new StateFormula.ExistsUntil(through, goal) : new StateFormula.AllUntil(through, goal);
        }
        UnaryOperator<StateFormula> operator = switch (path.name()) {
            case "next" -> exists ? StateFormula.ExistsNext::new : StateFormula::allNext;
            case "finally" -> exists ? StateFormula::existsFinally : StateFormula::allFinally;
            case "globally" -> exists ? StateFormula::existsGlobally : StateFormula::allGlobally;
            default -> throw unsupported(path);
        };
        return operator.apply(formula(only(path)));
    }

    private static void requirePartOfStrongUntil(Element part) {
        if (part.name().equals("strength")) {
            if (!part.text().strip().equals("strong")) {
                throw part.error("only a strong <until> is supported; write a weak one with <globally> or <negation>");
            }
        } else if (!part.name().equals("before") && !part.name().equals("reach")) {
            throw unsupported(part);
        }
    }

    private Formula enabled(Element element) {
        Transition transition = named(element, "transition", transitions);
        budget.spend(1 + transition.takes().size() + transition.guard().size(), element.location());
        return transition.enabling();
    }

    private Formula.Sum sum(Element element) {
        return switch (element.name()) {
            case "tokens-count" -> tokens(element);
            case "integer-constant" -> {
                Integer value = Ints.tryParse(element.text().strip());
                if (value == null || value < 0) {
                    throw element.error("<integer-constant> needs a whole number from 0 to " + Integer.MAX_VALUE);
                }
                yield new Formula.Sum(List.of(), value);
            }
            default -> throw unsupported(element);
        };
    }

    private Formula.Sum tokens(Element element) {
        budget.spend(element.children().size(), element.location());
        return new Formula.Sum(
                element.children().stream()
                        .map(place -> named(place, "place", places))
                        .toList(),
                0);
    }

    private static <T> T named(Element element, String kind, Map<String, T> known) {
        if (!element.name().equals(kind)) {
            throw unsupported(element);
        }
        Name name = name(element);
        return Optional.ofNullable(known.get(name.text())).orElseThrow(() -> name.unknown(kind, known.keySet()));
    }

    private static Name name(Element element) {
        String text = element.text().strip();
        if (text.isEmpty()) {
            throw element.error("<" + element.name() + "> is empty");
        }
        Limit.NAME_LENGTH.check(text.length(), element.location());
        return new Name(text, element.location());
    }

    private static StateFormula marking(Formula formula) {
        return new StateFormula.Marking(List.of(formula));
    }

    private static Element only(Element parent) {
        if (parent.children().size() != 1) {
            throw parent.error("<" + parent.name() + "> needs exactly one operand");
        }
        return parent.children().getFirst();
    }

    private static Element only(Element parent, String name) {
        if (parent.children(name).size() != 1) {
            throw parent.error("<" + parent.name() + "> needs exactly one <" + name + ">");
        }
        return parent.children(name).getFirst();
    }

    private static ModelException unsupported(Element element) {
        return element.error("<" + element.name()
                + "> is not supported here; formulas may be about reachability, CTL or upper bounds, but not LTL");
    }

    private static String spelling(Element formula) {
        return formula.children().stream()
                .map(FormulaReader::spelling)
                .collect(Collectors.joining(
                        ", ", formula.name() + "(" + formula.text().strip(), ")"));
    }
}
