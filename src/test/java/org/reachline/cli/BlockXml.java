package org.reachline.cli;

import com.google.common.base.Splitter;
import com.google.common.xml.XmlEscapers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Writes files of IEC 61499 from short notes, with each element on a line of its own. */
final class BlockXml {
    private final String name;
    private final Map<String, StringBuilder> groups = new LinkedHashMap<>();

    BlockXml(String name) {
        this.name = name;
    }

    /** Returns the type of a standard function of two numbers. */
    static BlockXml function(String name, String result) {
        return new BlockXml(name)
                .in("REQ IN1 IN2")
                .out("CNF OUT")
                .vars("Input", "IN1 ANY_NUM", "IN2 ANY_NUM")
                .vars("Output", "OUT " + result);
    }

    /** The imports are written as 4diac does, such as {@code drives::*}. */
    BlockXml inPackage(String own, String... imports) {
        add("Header", "<CompilerInfo packageName='%s'>", own);
        List.of(imports).forEach(line -> add("Header", "<Import declaration='%s'/>", line));
        return add("Header", "</CompilerInfo>");
    }

    /** Each event is a name and the variables that go with it, as in {@code "REQ A B"}. */
    BlockXml in(String... events) {
        return events("EventInputs", events);
    }

    BlockXml out(String... events) {
        return events("EventOutputs", events);
    }

    private BlockXml events(String group, String... events) {
        for (String event : events) {
            List<String> words = words(event);
            add(group, "<Event Name='%s'>", words.getFirst());
            words.stream().skip(1).forEach(variable -> add(group, "<With Var='%s'/>", variable));
            add(group, "</Event>");
        }
        return this;
    }

    /** The group is {@code Input}, {@code Output} or {@code Internal}. Each is a name, a type and perhaps an initial value. */
    BlockXml vars(String group, String... variables) {
        for (String variable : variables) {
            List<String> words = words(variable);
            add(
                    group + "Vars",
                    "<VarDeclaration Name='%s' Type='%s' InitialValue='%s'/>",
                    words.get(0),
                    words.get(1),
                    words.size() > 2 ? words.get(2) : "");
        }
        return this;
    }

    /** The side is {@code Plugs} or {@code Sockets}. */
    BlockXml adapter(String side, String adapter, String type) {
        return add(side, "<AdapterDeclaration Name='%s' Type='%s'/>", adapter, type);
    }

    BlockXml state(String state, String algorithm, String... outputs) {
        add("ECC", "<ECState Name='%s'><ECAction Algorithm='%s'/>", state, algorithm.isEmpty() ? "" : state);
        List.of(outputs).forEach(output -> add("ECC", "<ECAction Output='%s'/>", output));
        add("ECC", "</ECState>");
        return algorithm.isEmpty()
                ? this
                : add("Algorithms", "<Algorithm Name='%s'><ST Text='%s'/></Algorithm>", state, algorithm);
    }

    BlockXml go(String source, String condition, String target) {
        return add("ECC", "<ECTransition Source='%s' Destination='%s' Condition='%s'/>", source, target, condition);
    }

    /** Adds a state that the event leads to from {@code Idle}, and that is left at once. */
    BlockXml on(String event, String algorithm, String... outputs) {
        if (!groups.containsKey("ECC")) {
            state("Idle", "");
        }
        String state = "On" + event.replaceAll("\\W", "");
        return state(state, algorithm, outputs).go("Idle", event, state).go(state, "1", "Idle");
    }

    /** Each parameter is written {@code NAME=VALUE}. */
    BlockXml block(String block, String type, String... parameters) {
        add("Blocks", "<FB Name='%s' Type='%s'>", block, type);
        for (String parameter : parameters) {
            add(
                    "Blocks",
                    "<Parameter Name='%s' Value='%s'/>",
                    Splitter.on('=').splitToList(parameter).toArray(String[]::new));
        }
        return add("Blocks", "</FB>");
    }

    /** The kind is {@code Event}, {@code Data} or {@code Adapter}. Each connection is a source and a destination. */
    BlockXml wire(String kind, String... connections) {
        for (String connection : connections) {
            add(
                    kind + "Connections",
                    "<Connection Source='%s' Destination='%s'/>",
                    words(connection).toArray(String[]::new));
        }
        return this;
    }

    String network() {
        return content("Blocks") + wrapped("EventConnections", "DataConnections", "AdapterConnections");
    }

    /** The extension tells what it is. A block without states or blocks is a service block. */
    Path write(Path folder, String extension) throws IOException {
        String root = Map.of("fbt", "FBType", "sub", "SubAppType", "adp", "AdapterType")
                .get(extension);
        String network = extension.equals("sub") ? "SubAppNetwork" : "FBNetwork";
        String body = groups.containsKey("ECC")
                ? "<BasicFB>" + wrapped("InternalVars", "ECC") + content("Algorithms") + "</BasicFB>"
                : groups.containsKey("Blocks") ? "<%s>%s</%s>".formatted(network, network(), network) : "";
        return Files.writeString(
                Files.createDirectories(folder).resolve(name + "." + extension),
                "<%s Name='%s'>%s\n<InterfaceList>%s</InterfaceList>%s</%s>"
                        .formatted(
                                root,
                                name,
                                content("Header"),
                                wrapped("EventInputs", "EventOutputs", "InputVars", "OutputVars", "Plugs", "Sockets"),
                                body,
                                root));
    }

    private String wrapped(String... names) {
        StringBuilder text = new StringBuilder();
        List.of(names).forEach(group -> text.append("<%s>%s</%s>".formatted(group, content(group), group)));
        return text.toString();
    }

    private String content(String group) {
        return groups.getOrDefault(group, new StringBuilder()).toString();
    }

    private BlockXml add(String group, String element, String... values) {
        String line = element;
        int from = 0;
        for (String value : values) {
            int gap = line.indexOf("%s", from);
            String escaped = XmlEscapers.xmlAttributeEscaper().escape(value);
            line = line.substring(0, gap) + escaped + line.substring(gap + 2);
            from = gap + escaped.length();
        }
        groups.computeIfAbsent(group, _ -> new StringBuilder()).append(line).append('\n');
        return this;
    }

    private static List<String> words(String text) {
        return Splitter.on(' ').splitToList(text);
    }
}
