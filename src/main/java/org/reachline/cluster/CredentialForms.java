package org.reachline.cluster;

import java.util.regex.Pattern;

/** Knows any token and any connection file, even a part of one, by their form. */
public final class CredentialForms {
    private static final Pattern SECRET = Pattern.compile("secret\"\\s*+:\\s*+\"?\\p{XDigit}{64}");
    private static final Pattern KEY = Pattern.compile("privateKey\"\\s*+:\\s*+\"?M[\\w+/\\\\]{60}");

    private CredentialForms() {}

    public static boolean occurIn(String text) {
        return Token.occursIn(text)
                || (text.contains("secret\"") && SECRET.matcher(text).find())
                || (text.contains("privateKey\"") && KEY.matcher(text).find());
    }
}
