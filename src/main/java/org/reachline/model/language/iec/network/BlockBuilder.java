package org.reachline.model.language.iec.network;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.iec.files.BlockOptions;
import org.reachline.model.language.iec.files.TypeFiles;
import org.reachline.model.language.iec.files.XmlNode;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.DataType;
import org.reachline.model.language.iec.st.StLexer;
import org.reachline.model.language.iec.st.Variable;
import org.reachline.platform.memory.JobBudget;

/** Makes the tree of blocks with their interfaces, and notes their connections. Use once. */
final class BlockBuilder {
    private final TypeFiles types;
    private final Declarations declarations;
    private final Wiring wiring;
    private final Set<String> declaredIo;
    private final LimitedTotal elements = new LimitedTotal(Limit.ELEMENTS);

    BlockBuilder(TypeFiles types, Declarations declarations, Wiring wiring, BlockOptions options) {
        this.types = types;
        this.declarations = declarations;
        this.wiring = wiring;
        declaredIo = options.values(BlockOptions.Kind.IO).stream()
                .map(StLexer::simpleName)
                .collect(Collectors.toSet());
    }

    /** Takes the definition of a block's type, or of a subapplication. */
    Block top(XmlNode definition) {
        return block(null, definition, definition.key(), definition, 0);
    }

    /** The instance is the element that names the block and has its parameters. */
    private Block block(@Nullable Block parent, XmlNode instance, String type, XmlNode definition, int depth) {
        if (depth > Limit.NESTING.maximum()) {
            throw instance.error("the type " + type + " contains itself, or is nested too deeply");
        }
        Block.Kind kind = kindOf(instance, type, definition);
        Block block = new Block(parent == null ? "" : parent.pathOf(instance.name()), kind, type, parent, definition);
        declareInterface(block, instance, false);
        for (XmlNode face : definition.all("InterfaceList", "SubAppInterfaceList")) {
            face.within("Plugs", "AdapterDeclaration").forEach(plug -> addAdapter(block, plug, true));
            face.within("Sockets", "AdapterDeclaration").forEach(socket -> addAdapter(block, socket, false));
        }
        if (block.hasAlgorithms()) {
            definition.all("BasicFB", "SimpleFB").forEach(body -> declareInternals(block, body));
        } else if (kind == Block.Kind.TIMER) {
            block.timer = new Cell(block.path, Cell.Kind.TIMER, DataType.TIME, instance.location());
        } else if (kind == Block.Kind.COMPOSITE || kind == Block.Kind.SUBAPPLICATION) {
            definition.all("FBNetwork", "SubAppNetwork").forEach(network -> addNetwork(block, network, depth));
        }
        return block;
    }

    private Block.Kind kindOf(XmlNode instance, String type, XmlNode definition) {
        if (definition.tag().equals("AdapterType") || definition.tag().equals("GlobalConstants")) {
            throw instance.error("%s is no function block, but an %s".formatted(type, definition.tag()));
        } else if (!definition.tag().equals("FBType")) {
            return Block.Kind.SUBAPPLICATION;
        } else if (declaredIo.contains(type)) {
            return Block.Kind.IO;
        } else if (BuiltInTypes.TIMERS.contains(type)) {
            return Block.Kind.TIMER;
        } else if (type.equals(BuiltInTypes.RESTART)) {
            return Block.Kind.RESTART;
        } else if (definition.first("BasicFB").isPresent()) {
            return Block.Kind.BASIC;
        } else if (definition.first("FBNetwork").isPresent()) {
            return Block.Kind.COMPOSITE;
        } else if (definition.first("SimpleFB").isPresent()
                || BuiltInTypes.functionOf(type).isPresent()) {
            return Block.Kind.SIMPLE;
        } else if (BuiltInTypes.isIo(type)) {
            return Block.Kind.IO;
        }
        throw instance.unsupported(
                "the service block %s, whose behaviour is in no file; if it is an input or output, give --io %s"
                        .formatted(type, type));
    }

    /** A plug has the interface of its type mirrored. */
    private void declareInterface(Block block, XmlNode instance, boolean mirrored) {
        Map<String, XmlNode> parameters = new HashMap<>();
        instance.all("Parameter").forEach(parameter -> parameters.put(parameter.key(), parameter));
        for (XmlNode face : block.definition.all("InterfaceList", "SubAppInterfaceList")) {
            face.within("InOutVars", "VarDeclaration").forEach(variable -> {
                throw variable.unsupported("VAR_IN_OUT " + variable.name());
            });
            for (String side : List.of("Input", "Output")) {
                boolean isInput = side.equals("Input") != mirrored;
                face.all("Event" + side + "s", "SubAppEvent" + side + "s").stream()
                        .flatMap(events -> events.all("Event", "SubAppEvent").stream())
                        .forEach(event -> addEvent(block, event, isInput));
                for (XmlNode declaration : face.within(side + "Vars", "VarDeclaration")) {
                    Variable variable = declare(block, declaration, isInput ? parameters.get(declaration.key()) : null);
                    (isInput ? block.inputs : block.outputs).put(declaration.key(), variable);
                }
            }
        }
        for (XmlNode parameter : instance.all("Parameter")) {
            // A part of a value that is not tracked changes nothing. Any other part, or a value within the block,
            // would.
            String whole = parameter.key().replaceFirst("[.\\[].*", "");
            Variable variable = block.variables.get(whole);
            if (!whole.equals(parameter.key())
                    && (variable == null || variable.type().isTracked())) {
                throw parameter.unsupported("the parameter " + parameter.name() + ", which sets no whole input");
            }
        }
        // 4diac gives F_MOVE its type in this way.
        instance.all("Attribute").stream()
                .filter(attribute -> attribute.get("Name").equals("DataType"))
                .forEach(attribute -> block.variables
                        .values()
                        .forEach(variable -> GenericTypes.give(variable, DataType.named(attribute.get("Value")))));
    }

    private void addEvent(Block block, XmlNode declaration, boolean isInput) {
        spend(1, declaration);
        List<String> with = declaration.all("With").stream()
                .map(variable -> StLexer.upper(variable.get("Var")))
                .toList();
        Event event = new Event(block, declaration.name(), isInput, with, declaration.location());
        if ((isInput ? block.eventInputs : block.eventOutputs).put(declaration.key(), event) != null) {
            throw declaration.error("the event " + declaration.name() + " is declared twice");
        }
    }

    private Variable declare(Block block, XmlNode declaration, @Nullable XmlNode parameter) {
        Variable variable = declarations.declare(block.pathOf(declaration.name()), declaration, parameter);
        spend(1 + variable.cells().size(), declaration);
        if (block.variables.put(declaration.key(), variable) != null) {
            throw declaration.error("the variable " + declaration.name() + " is declared twice");
        }
        return variable;
    }

    private void declareInternals(Block block, XmlNode body) {
        for (XmlNode group : body.all("InternalVars", "InternalConstVars", "InternalFBs")) {
            group.all("FB").forEach(inner -> {
                throw inner.unsupported("calls of the internal block " + inner.name());
            });
            for (XmlNode declaration : group.all("VarDeclaration")) {
                var _ = declare(block, declaration, null);
            }
        }
    }

    private void addAdapter(Block owner, XmlNode declaration, boolean isPlug) {
        String type = StLexer.simpleName(declaration.get("Type"));
        Block adapter =
                new Block(owner.pathOf(declaration.name()), Block.Kind.ADAPTER, type, owner, fileOf(declaration));
        declareInterface(adapter, declaration, isPlug);
        owner.children.put(declaration.key(), adapter);
    }

    private void addNetwork(Block owner, XmlNode network, int depth) {
        for (XmlNode instance : network.all("FB", "SubApp")) {
            spend(1 + owner.path.length() / 100, instance);
            Block earlier = owner.children.get(instance.key());
            if (earlier != null) {
                // Older files repeat an adapter as a block.
                if (earlier.kind == Block.Kind.ADAPTER) {
                    continue;
                }
                throw instance.error("the block " + instance.name() + " is declared twice");
            }
            String type = StLexer.simpleName(instance.get("Type"));
            XmlNode definition = type.isEmpty() && instance.tag().equals("SubApp")
                    ? instance
                    : new BuiltInTypes(instance.location()).definition(type).orElseGet(() -> fileOf(instance));
            owner.children.put(instance.key(), block(owner, instance, type, definition, depth + 1));
        }
        spend(
                network.children().stream()
                        .mapToInt(child -> child.children().size())
                        .sum(),
                network);
        wiring.connect(owner, network);
    }

    private XmlNode fileOf(XmlNode user) {
        Optional<XmlNode> file = types.typeOf(user);
        return file.orElseThrow(() -> user.error("no file defines the type '%s' of %s; give its folder with --library"
                .formatted(user.get("Type"), user.name())));
    }

    private void spend(int count, XmlNode element) {
        elements.spend(count, element.location());
        JobBudget.spend(count);
    }
}
