package org.reachline.model.language.syntax;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The instances that some texts declare and the paths that they name, without indices. It looks only at their tokens, so it can be
 * asked before the modules exist. Not thread-safe.
 */
public final class NameScan {
    private final SetMultimap<String, String> instancesByModule = HashMultimap.create();
    private final Set<List<String>> paths = new HashSet<>();

    public void add(String file, byte[] text) {
        Lexer lexer = new Lexer(file, text);
        List<String> words = new ArrayList<>();
        // What stands in brackets is scanned by itself, since those of E[p U q] hold paths.
        List<List<String>> outer = new ArrayList<>();
        for (SourceToken token = lexer.next(); token.kind() != SourceToken.Kind.END; token = lexer.next()) {
            if (token.is("[")) {
                outer.add(words);
                words = new ArrayList<>();
            } else if (token.is("]") && !outer.isEmpty()) {
                scan(words);
                words = outer.removeLast();
            } else if (token.kind() == SourceToken.Kind.STRING) {
                // A path in quotes may end in a variable with one of its values, as in "plc.N=-1".
                paths.add(Splitter.on('.').splitToList(token.text().replaceFirst("[=\\[].*", "")));
            } else {
                words.add(token.text());
            }
        }
        scan(words);
    }

    private void scan(List<String> words) {
        List<String> path = new ArrayList<>();
        for (int index = 0; index < words.size(); index++) {
            if (words.get(index).equals("instance") && index + 3 < words.size()) {
                instancesByModule.put(words.get(index + 3), words.get(index + 1));
            }
            path.add(words.get(index));
            if (index + 1 < words.size() && words.get(index + 1).equals(".")) {
                index++;
            } else {
                if (path.size() > 1) {
                    paths.add(List.copyOf(path));
                }
                path.clear();
            }
        }
    }

    public Set<String> instancesOf(String module) {
        return Set.copyOf(instancesByModule.get(module));
    }

    /** Returns what follows any of some instances in a path, joined by dots. */
    public Set<String> membersOf(Set<String> instances) {
        Set<String> members = new HashSet<>();
        for (List<String> path : paths) {
            for (int index = 1; index < path.size(); index++) {
                if (instances.contains(path.get(index - 1))) {
                    members.add(String.join(".", path.subList(index, path.size())));
                }
            }
        }
        return members;
    }
}
