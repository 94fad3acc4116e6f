package org.reachline.model.language.iec.network;

import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.diagnostic.Spelling;
import org.reachline.model.language.iec.files.BlockOptions;
import org.reachline.model.language.iec.files.TypeFiles;
import org.reachline.model.language.iec.files.XmlNode;
import org.reachline.model.language.iec.st.StLexer;
import org.reachline.model.language.iec.st.Variable;

/** Makes the tree of blocks with their interfaces, and notes their connections. Use once. */
final class BlockBuilder {
    private final TypeFiles types;
    private final Declarations declarations;
    private final DrawnConnections connections;
    private final Deployment deployment;
    private final List<String> declaredIo;
    private final LimitedTotal elements = new LimitedTotal(Limit.ELEMENTS);

    /** What each type's body counts as, for each instance. */
    private final IdentityHashMap<XmlNode, Integer> bodySizes = new IdentityHashMap<>();

    BlockBuilder(
            TypeFiles types,
            Declarations declarations,
            DrawnConnections connections,
            Deployment deployment,
            BlockOptions options) {
        this.types = types;
        this.declarations = declarations;
        this.connections = connections;
        this.deployment = deployment;
        declaredIo = options.values(BlockOptions.Kind.IO);
    }

    Block top() {
        XmlNode definition = deployment.definition();
        return block(null, definition, definition.key(), definition, 0);
    }

    /** The instance is the element that names the block and has its parameters. */
    private Block block(@Nullable Block parent, XmlNode instance, String type, XmlNode definition, int depth) {
        if (depth > Limit.NESTING.maximum()) {
            throw instance.error("the type " + type + " contains itself, or is nested too deeply");
        }
        Block.Kind kind = kindOf(instance, type, definition);
        String path = parent == null ? "" : parent.pathOf(instance.name());
        boolean isMapped =
                parent == null || (parent.isMapped && !deployment.unmapped().contains(StLexer.upper(path)));
        Block block = new Block(path, kind, type, parent, instance, definition, isMapped);
        declareInterface(block);
        for (XmlNode face : definition.all("InterfaceList", "SubAppInterfaceList")) {
            face.within("Plugs", "AdapterDeclaration").forEach(plug -> addAdapter(block, plug, true));
            face.within("Sockets", "AdapterDeclaration").forEach(socket -> addAdapter(block, socket, false));
        }
        if (block.hasAlgorithms()) {
            spend(bodySizes.computeIfAbsent(definition, BlockBuilder::sizeOfBody), instance);
            definition.all("BasicFB", "SimpleFB").forEach(body -> declareInternals(block, body));
        } else if (kind == Block.Kind.IO) {
            block.service = new IoService(block);
        } else if (kind == Block.Kind.TIMER) {
            block.timer = Timer.of(block.path, instance.location());
        } else if (kind == Block.Kind.COMPOSITE || kind == Block.Kind.SUBAPPLICATION) {
            definition.all("FBNetwork", "SubAppNetwork").forEach(network -> addNetwork(block, network, depth));
        }
        return block;
    }

    /** Each instance compiles its own algorithms and ECC. A term takes about as many characters as are counted here. */
    private static int sizeOfBody(XmlNode definition) {
        return definition.all("BasicFB", "SimpleFB").stream()
                .flatMap(XmlNode::subtree)
                .mapToInt(part -> 1 + (part.text() + part.get("Text") + part.get("Condition")).length() / 8)
                .sum();
    }

    private Block.Kind kindOf(XmlNode instance, String type, XmlNode definition) {
        if (definition.tag().equals("AdapterType") || definition.tag().equals("GlobalConstants")) {
            throw instance.error("%s is no function block, but an %s".formatted(type, definition.tag()));
        } else if (!definition.tag().equals("FBType")) {
            return Block.Kind.SUBAPPLICATION;
        } else if (declaredIo.stream().anyMatch(name -> BlockOptions.namesType(name, definition, type))) {
            return Block.Kind.IO;
        }
        boolean isStandard = BuiltInTypes.isStandard(definition);
        for (XmlNode attribute : definition.all("Attribute")) {
            if (attribute.get("Name").endsWith("ForteTypeOverride")
                    && !attribute.get("Value").matches("'?\\s*'?")) {
                throw attribute.unsupported(
                        "the type %s, which is deployed as %s; if it is an input or output, give --io %s"
                                .formatted(type, attribute.get("Value"), type));
            }
        }
        if (isStandard && BuiltInTypes.TIMERS.contains(type)) {
            return Block.Kind.TIMER;
        } else if (isStandard && type.equals(BuiltInTypes.RESTART)) {
            return Block.Kind.RESTART;
        } else if (definition.first("BasicFB").isPresent()) {
            return Block.Kind.BASIC;
        } else if (definition.first("FBNetwork").isPresent()) {
            return Block.Kind.COMPOSITE;
        } else if (definition.first("SimpleFB").isPresent()
                || (isStandard && BuiltInTypes.functionOf(type).isPresent())) {
            return Block.Kind.SIMPLE;
        } else if (BuiltInTypes.isIo(type)) {
            return Block.Kind.IO;
        }
        throw instance.unsupported(
                "the service block %s, whose behaviour is in no file; if it is an input or output, give --io %s"
                        .formatted(type, type));
    }

    /** A plug has the interface of its type mirrored. */
    private void declareInterface(Block block) {
        Map<String, XmlNode> parameters = parametersOf(block.instance);
        for (XmlNode face : block.definition.all("InterfaceList", "SubAppInterfaceList")) {
            face.within("InOutVars", "VarDeclaration").forEach(variable -> {
                throw variable.unsupported("VAR_IN_OUT " + variable.name());
            });
            for (String side : List.of("Input", "Output")) {
                boolean isInput = side.equals("Input") != block.isPlug;
                face.all("Event" + side + "s", "SubAppEvent" + side + "s").stream()
                        .flatMap(events -> events.all("Event", "SubAppEvent").stream())
                        .forEach(event -> addEvent(block, event, isInput));
                for (XmlNode declaration : face.within(side + "Vars", "VarDeclaration")) {
                    Variable variable = declare(block, declaration, isInput ? parameters.get(declaration.key()) : null);
                    (isInput ? block.inputs : block.outputs).put(declaration.key(), variable);
                }
            }
        }
        parameters.values().forEach(parameter -> requireInput(block, parameter));
        block.eventInputs.values().forEach(event -> requireVariables(event, block.inputs));
        block.eventOutputs.values().forEach(event -> requireVariables(event, block.outputs));
    }

    /** A parameter without a value only carries a comment, or hides a pin. */
    private static Map<String, XmlNode> parametersOf(XmlNode instance) {
        Map<String, XmlNode> parameters = new LinkedHashMap<>();
        for (XmlNode parameter : instance.all("Parameter")) {
            XmlNode earlier = parameter.get("Value").isEmpty() ? null : parameters.put(parameter.key(), parameter);
            if (earlier != null && !earlier.get("Value").equals(parameter.get("Value"))) {
                throw parameter.error(parameter.name() + " has another value at " + earlier.location());
            }
        }
        return parameters;
    }

    private static void requireInput(Block block, XmlNode parameter) {
        String whole = parameter.key().replaceFirst("[.\\[].*", "");
        Variable input = block.inputs.get(whole);
        // A part of a value that is not tracked changes nothing. Any other part, or a value within the block, would.
        if (!whole.equals(parameter.key()) && (input == null || input.type().isTracked())) {
            throw parameter.unsupported("the parameter " + parameter.name() + ", which sets no whole input");
        } else if (input == null) {
            throw parameter.error("%s has no input %s to take this value%s"
                    .formatted(
                            block.instance.name(),
                            parameter.name(),
                            Spelling.suggestion(whole, List.copyOf(block.inputs.keySet()))));
        }
    }

    private static void requireVariables(Event event, Map<String, Variable> side) {
        for (String key : event.with) {
            if (!side.containsKey(key)) {
                throw new ModelException(
                        event.location,
                        "the event %s is WITH %s, which is no variable on its side of the interface%s"
                                .formatted(event.name, key, Spelling.suggestion(key, List.copyOf(side.keySet()))));
            }
        }
    }

    private void addEvent(Block block, XmlNode declaration, boolean isInput) {
        spend(1 + declaration.children().size(), declaration);
        Event event = new Event(block, declaration, isInput);
        if ((isInput ? block.eventInputs : block.eventOutputs).put(declaration.key(), event) != null) {
            throw declaration.error("the event " + declaration.name() + " is declared twice");
        }
    }

    private Variable declare(Block block, XmlNode declaration, @Nullable XmlNode parameter) {
        Variable variable = declarations.declare(block, declaration, parameter);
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
        for (XmlNode local : body.within("Algorithm", "VarDeclaration")) {
            if (block.variables.containsKey(local.key())) {
                throw local.unsupported(
                        "the algorithm's own " + local.name() + ", which hides the block's; declare it in VAR_TEMP");
            }
        }
    }

    private void addAdapter(Block owner, XmlNode declaration, boolean isPlug) {
        String type = StLexer.simpleName(declaration.get("Type"));
        XmlNode definition = fileOf(declaration, types.typeOf(declaration));
        if (!definition.tag().equals("AdapterType")) {
            throw declaration.error("%s is no adapter, but a %s".formatted(type, definition.tag()));
        }
        definition
                .subtree()
                .filter(part -> part.tag().equals("AdapterDeclaration"))
                .forEach(inner -> {
                    throw inner.unsupported("the adapter " + inner.name() + " within an adapter");
                });
        Block adapter = new Block(
                owner.pathOf(declaration.name()),
                Block.Kind.ADAPTER,
                type,
                owner,
                declaration,
                definition,
                owner.isMapped);
        adapter.isPlug = isPlug;
        declareInterface(adapter);
        if (owner.children.put(declaration.key(), adapter) != null) {
            throw declaration.error("the adapter " + declaration.name() + " is declared twice");
        }
    }

    private void addNetwork(Block owner, XmlNode network, int depth) {
        for (XmlNode instance : network.all("FB", "SubApp", "Application")) {
            spend(1 + owner.path.length() / 100, instance);
            String type = StLexer.simpleName(instance.get("Type"));
            Block earlier = owner.children.get(instance.key());
            if (earlier != null) {
                // Older files repeat an adapter as a block.
                if (earlier.kind == Block.Kind.ADAPTER
                        && earlier.type.equals(type)
                        && parametersOf(instance).isEmpty()) {
                    continue;
                }
                throw instance.error("the block " + instance.name() + " is declared twice");
            }
            owner.children.put(instance.key(), block(owner, instance, type, definitionOf(instance, type), depth + 1));
        }
        spend(
                network.children().stream()
                        .mapToInt(child -> child.children().size())
                        .sum(),
                network);
        connections.add(owner, network);
    }

    private XmlNode definitionOf(XmlNode instance, String type) {
        if (type.isEmpty() && !instance.tag().equals("FB")) {
            return instance;
        } else if (instance.first("SubAppNetwork", "FBNetwork").isPresent()) {
            throw instance.error(instance.name() + " has both a type and a network of its own");
        }
        Optional<XmlNode> file = types.typeOf(instance);
        boolean isStandard = file.map(BuiltInTypes::isStandard)
                .orElseGet(() -> types.scopeOf(instance).mayBeStandard(instance.get("Type")));
        return new BuiltInTypes(instance.location())
                .definition(type)
                .filter(_ -> isStandard)
                .orElseGet(() -> fileOf(instance, file));
    }

    /** Other editors than 4diac write a type's package as its Namespace. */
    private static XmlNode fileOf(XmlNode user, Optional<XmlNode> file) {
        String namespace = user.get("Namespace");
        return file.filter(root -> namespace.isEmpty() || List.of("", namespace).contains(root.get("Namespace")))
                .orElseThrow(() -> user.error(
                        "no file defines the type '%s' of %s in a package that this name reaches; give its folder with --library"
                                .formatted(user.get("Type"), user.name())));
    }

    private void spend(int count, XmlNode element) {
        elements.spend(count, element.location());
    }
}
