package org.reachline.model.language.iec.files;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.diagnostic.Spelling;

/**
 * All that a file of IEC 61499 may hold. The reader asks an element only for the parts that it knows, so any other part is refused
 * here: it might have changed what the controller does.
 */
public final class FileSchema {
    /**
     * Elements that only describe, draw or connect devices, with all that is in them. The few of the kind Attribute that count are
     * read with their element. Users may declare others, which no runtime gets.
     */
    private static final Set<String> DESCRIPTIONS = words("""
            Identification VersionInfo Compiler Service OriginalSource Comment Group Segment Link Attribute
            BendPoints EndpointCoordinate Frame Input Output AvoidsNodes Points""");

    /** Attributes that only describe or draw, on any element. They are in lower case. */
    private static final Set<String> DECORATIONS = words("""
            comment x y dx1 dx2 dy width height locked guid uid id namespace nonamespaceschemalocation""");

    /** Elements that are refused where they would run, so that one which nothing uses does no harm. */
    private static final Set<String> REFUSED_IF_USED = words("Method FBD LD");

    private static final String NETWORK = "FB* SubApp* EventConnections* DataConnections* AdapterConnections*";
    private static final String PINS = "InputVars OutputVars InOutVars Plugs Sockets "
            + "EventInputs EventOutputs SubAppEventInputs SubAppEventOutputs";
    private static final String FACE = "InterfaceList|SubAppInterfaceList ";
    private static final String MEMBERS = "InternalVars InternalConstVars InternalFBs Algorithm* Method* ";

    /** A rule's tags, their attributes, and their children. A child comes at most once unless it has a star, and a bar joins alternatives. */
    private static final Map<String, Rule> RULES = rules(new String[][] {
        {"FBType", "Name", FACE + "CompilerInfo BasicFB|SimpleFB|FBNetwork"},
        {"SubAppType", "Name", FACE + "CompilerInfo SubAppNetwork|FBNetwork"},
        {"AdapterType", "Name", FACE + "CompilerInfo"},
        {"GlobalConstants", "Name", "CompilerInfo GlobalConstants* VarDeclaration*"},
        {"System", "Name", "CompilerInfo Application* Device* Mapping*"},
        {"CompilerInfo", "packageName header classdef", "Import*"},
        {"Import", "declaration", ""},
        {"InterfaceList SubAppInterfaceList", "", PINS},
        {"EventInputs EventOutputs SubAppEventInputs SubAppEventOutputs", "", "Event* SubAppEvent*"},
        {"Event SubAppEvent", "Name Type", "With*"},
        {"With", "Var", ""},
        {"InputVars OutputVars InOutVars InternalConstVars", "", "VarDeclaration*"},
        {"InternalVars InternalFBs", "", "VarDeclaration* FB*"},
        {"VarDeclaration", "Name Type ArraySize InitialValue", ""},
        {"Plugs Sockets", "", "AdapterDeclaration*"},
        {"AdapterDeclaration FB", "Name Type", "Parameter*"},
        {"BasicFB", "", MEMBERS + "ECC"},
        {"SimpleFB", "", MEMBERS + "ECState*"},
        {"ECC", "", "ECState* ECTransition*"},
        {"ECState", "Name", "ECAction*"},
        {"ECAction", "Algorithm Output", ""},
        {"ECTransition", "Source Destination Condition", ""},
        {"Algorithm", "Name", "ST|Other|FBD|LD VarDeclaration*"},
        {"ST", "Text", ""},
        {"Other", "Language Text Prototype", ""},
        {"FBNetwork SubAppNetwork", "", NETWORK},
        {"SubApp", "Name Type", FACE + "SubAppNetwork|FBNetwork Parameter*"},
        {"Parameter", "Name Value", ""},
        {"EventConnections DataConnections AdapterConnections", "", "Connection*"},
        {"Connection", "Source Destination", ""},
        {"Application", "Name", "SubAppNetwork|FBNetwork"},
        {"Device", "Name Type", "Parameter* Resource* FBNetwork"},
        {"Resource", "Name Type", "Parameter* FBNetwork"},
        {"Mapping", "From To", ""}
    });

    /** @param children the entry of each tag in its row */
    private record Rule(List<String> attributes, Map<String, String> children) {}

    private FileSchema() {}

    /** Returns an element, or throws {@link ModelException} at the first part of it that is not known or is there twice. */
    public static XmlNode checked(XmlNode element) {
        Rule rule = RULES.get(element.tag());
        if (rule == null) {
            throw element.unsupported("the element " + element.tag());
        }
        for (String attribute : element.attributes().keySet().stream().sorted().toList()) {
            if (!DECORATIONS.contains(attribute) && rule.attributes().stream().noneMatch(attribute::equalsIgnoreCase)) {
                throw element.unsupported("the attribute %s of this %s%s"
                        .formatted(attribute, element.tag(), Spelling.suggestion(attribute, rule.attributes())));
            }
        }
        Set<String> seen = new HashSet<>();
        for (XmlNode child : element.children()) {
            if (DESCRIPTIONS.contains(child.tag())) {
                continue;
            }
            String entry = rule.children().get(child.tag());
            if (entry == null) {
                throw child.unsupported("the element %s within %s".formatted(child.tag(), element.tag()));
            } else if (!entry.endsWith("*") && !seen.add(entry)) {
                throw child.error("this %s may have only one %s".formatted(element.tag(), entry.replace("|", " or ")));
            } else if (!REFUSED_IF_USED.contains(child.tag())) {
                var _ = checked(child);
            }
        }
        return element;
    }

    private static Map<String, Rule> rules(String[][] rows) {
        ImmutableMap.Builder<String, Rule> rules = ImmutableMap.builder();
        for (String[] row : rows) {
            ImmutableMap.Builder<String, String> children = ImmutableMap.builder();
            words(row[2])
                    .forEach(entry -> words(entry.replaceAll("[|*]", " ")).forEach(tag -> children.put(tag, entry)));
            Rule rule = new Rule(words(row[1]).stream().sorted().toList(), children.buildOrThrow());
            words(row[0]).forEach(tag -> rules.put(tag, rule));
        }
        return rules.buildOrThrow();
    }

    private static Set<String> words(String text) {
        return Set.copyOf(Splitter.on(Pattern.compile("\\s")).omitEmptyStrings().splitToList(text));
    }
}
