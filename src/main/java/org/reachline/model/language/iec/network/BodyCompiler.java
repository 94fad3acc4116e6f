package org.reachline.model.language.iec.network;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.language.iec.files.XmlNode;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.CellStore;
import org.reachline.model.language.iec.st.DataType;
import org.reachline.model.language.iec.st.StExpressions;
import org.reachline.model.language.iec.st.StLexer;
import org.reachline.model.language.iec.st.StNames;
import org.reachline.model.language.iec.st.StStatements;
import org.reachline.model.language.iec.st.StTerm;
import org.reachline.model.language.iec.st.Variable;

/** Compiles the ECC and the algorithms of one basic or simple block. An algorithm that no action names is not read. Use once. */
final class BodyCompiler implements StNames {
    private final Block block;
    private final Declarations declarations;
    private final Map<String, XmlNode> algorithms = new LinkedHashMap<>();
    private final Map<String, Consumer<CellStore>> compiled = new HashMap<>();

    /** Only the condition of a transition may name an event. */
    private boolean inCondition;

    BodyCompiler(Block block, Declarations declarations) {
        this.block = block;
        this.declarations = declarations;
    }

    void compile() {
        Optional<XmlNode> body = block.definition.first("BasicFB", "SimpleFB");
        if (body.isEmpty()) {
            standardFunction();
            return;
        }
        for (XmlNode algorithm : body.get().all("Algorithm")) {
            if (algorithms.put(algorithm.key(), algorithm) != null) {
                throw algorithm.error("the algorithm " + algorithm.name() + " is declared twice");
            }
        }
        if (block.kind == Block.Kind.BASIC) {
            block.ecc = ecc(body.get());
        } else {
            simple(body.get());
        }
    }

    private void standardFunction() {
        Event request = block.eventInputs.get("REQ");
        if (request == null || block.outputs.size() != 1) {
            throw block.definition.unsupported("the service block " + block.type);
        }
        String function = BuiltInTypes.functionOf(block.type).orElseThrow();
        Object[] inputs = block.inputs.keySet().toArray();
        // FORTE's block differs from its function if the least value is above the greatest.
        String value = function.equals("LIMIT") && inputs.length == 3
                ? "SEL(%2$s <= %3$s, %3$s, MAX(%1$s, %2$s))".formatted(inputs)
                : function + "(" + String.join(", ", block.inputs.keySet()) + ")";
        String text = block.outputs.keySet().iterator().next() + " := " + value + ";";
        block.actions.put(
                request,
                List.of(new Ecc.Action(
                        StStatements.compile(new StLexer(text, block.definition.location(), false), this),
                        block.eventOutputs.get("CNF"))));
    }

    /**
     * Without a state of its name, an event runs the algorithm of its name, and sends the first output of its type or else the
     * first, as 4diac converts such a file. The only algorithm of a block with one event may have any name.
     */
    private void simple(XmlNode body) {
        for (XmlNode state : body.all("ECState")) {
            Event input = block.eventInputs.get(state.key());
            if (input == null || block.actions.put(input, actions(state)) != null) {
                throw state.error(
                        "the state %s must be the only one that is named like an event input".formatted(state.name()));
            }
        }
        List<Event> outputs = List.copyOf(block.eventOutputs.values());
        for (Event input : block.eventInputs.values()) {
            String name = algorithms.isEmpty() || (algorithms.size() == 1 && block.eventInputs.size() == 1)
                    ? algorithms.keySet().stream().findFirst().orElse("")
                    : input.key();
            Event output = Stream.concat(
                            outputs.stream().filter(other -> other.type.equals(input.type)), outputs.stream())
                    .findFirst()
                    .orElse(null);
            block.actions.computeIfAbsent(input, _ -> List.of(new Ecc.Action(algorithm(name, body), output)));
        }
    }

    private Ecc ecc(XmlNode body) {
        List<Ecc.EccState> states = new ArrayList<>();
        Map<String, Integer> indexes = new HashMap<>();
        for (XmlNode state : body.within("ECC", "ECState")) {
            if (indexes.put(state.key(), states.size()) != null) {
                throw state.error("the state " + state.name() + " is declared twice");
            }
            states.add(new Ecc.EccState(state.name(), actions(state), new ArrayList<>(), state.location()));
        }
        if (states.isEmpty()) {
            states.add(new Ecc.EccState("START", List.of(), List.of(), body.location()));
        }
        List<Ecc.EccTransition> transitions = new ArrayList<>();
        inCondition = true;
        for (XmlNode element : body.within("ECC", "ECTransition")) {
            Function<String, Integer> end = attribute -> Optional.ofNullable(
                            indexes.get(StLexer.upper(element.get(attribute))))
                    .orElseThrow(() -> element.error("the state '" + element.get(attribute) + "' is not declared"));
            StLexer tokens = element.get("Condition").isEmpty()
                    ? new StLexer("1", element.location(), false)
                    : Declarations.tokens(element, "Condition");
            StTerm condition = new StExpressions(tokens, this).condition();
            Ecc.EccTransition transition =
                    new Ecc.EccTransition(end.apply("Source"), end.apply("Destination"), condition, element.location());
            transitions.add(transition);
            states.get(transition.source).exits().add(transition);
        }
        return new Ecc(
                new Cell(block.pathOf("ECC"), Cell.Kind.STATE, DataType.ANY_INT, body.location()), states, transitions);
    }

    private List<Ecc.Action> actions(XmlNode state) {
        return state.all("ECAction").stream()
                .map(action ->
                        new Ecc.Action(algorithm(StLexer.upper(action.get("Algorithm")), action), output(action)))
                .toList();
    }

    private @Nullable Event output(XmlNode action) {
        String name = StLexer.upper(action.get("Output"));
        return name.isEmpty()
                ? null
                : member(name, own -> own.eventOutputs, adapter -> adapter.eventInputs)
                        .orElseThrow(
                                () -> action.error("the event output " + action.get("Output") + " is not declared"));
    }

    private Consumer<CellStore> algorithm(String name, XmlNode user) {
        if (name.isEmpty()) {
            return _ -> {};
        }
        XmlNode algorithm = algorithms.get(name);
        if (algorithm == null) {
            throw user.error("the algorithm " + name + " is not declared");
        }
        return compiled.computeIfAbsent(name, _ -> {
            XmlNode text = algorithm.first("ST", "Other", "FBD", "LD").orElse(algorithm);
            String language = text.tag().equals("Other") ? text.get("Language") : text.tag();
            if (!language.equalsIgnoreCase("ST")) {
                throw algorithm.unsupported("the algorithm %s, which is written in %s"
                        .formatted(algorithm.name(), text.equals(algorithm) ? "no known language" : language));
            }
            return StStatements.compile(
                    text.get("Text").isEmpty()
                            ? new StLexer(text.text(), text.location(), true)
                            : Declarations.tokens(text, "Text"),
                    this);
        });
    }

    /** Finds a member of the block, or of one of its adapters if the name has a dot. */
    private <T> Optional<T> member(
            String name, Function<Block, Map<String, T>> ofBlock, Function<Block, Map<String, T>> ofAdapter) {
        int dot = name.indexOf('.');
        return dot < 0
                ? Optional.ofNullable(ofBlock.apply(block).get(name))
                : Optional.ofNullable(block.children.get(name.substring(0, dot)))
                        .map(adapter -> ofAdapter.apply(adapter).get(name.substring(dot + 1)));
    }

    @Override
    public Optional<Variable> variable(String name) {
        return member(name, own -> own.variables, adapter -> adapter.variables)
                .filter(_ -> name.contains(".") || constant(name).isEmpty());
    }

    @Override
    public Optional<Variable> constant(String name) {
        return declarations.within(block.definition).constant(name);
    }

    @Override
    public Optional<Cell> event(String name) {
        return member(name, own -> own.eventInputs, adapter -> adapter.eventOutputs)
                .filter(_ -> inCondition)
                .map(event -> event.occurs);
    }
}
