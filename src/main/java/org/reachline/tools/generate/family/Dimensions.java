package org.reachline.tools.generate.family;

/**
 * The two numbers that decide a line's size.
 *
 * @param units how much equipment there is: stations, pallets, vehicles
 * @param pace the nominal cycle time, in clock ticks
 */
record Dimensions(int units, int pace) {}
