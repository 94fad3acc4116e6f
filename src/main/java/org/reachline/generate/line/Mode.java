package org.reachline.generate.line;

/**
 * A configuration that differs from the one before it by one declaration.
 *
 * @param when the formula that must hold to enter or leave it
 */
public record Mode(String name, String change, String when) {}
