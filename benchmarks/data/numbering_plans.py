"""What share of random numbers of each shape the rule `phone` replaces, with and without regions."""

import random
import re
import time

import click

from fleettune.device.examples.replacing import Replacer

SHAPES = {
    "planted local number": "###-####",
    "US number": "(2##) 2##-####",
    "ZIP+4": "#####-####",
    "order of 8 digits": "1#######",
    "order of 10 digits": "##########",
    "tracking, 12 digits": "7###########",
    "tracking, in fours": "7### #### ####",
    "tracking, 22 digits": "9400 1### #### #### #### ##",
    "hours": "0#00-1#30",
}
RULES = "phone", "phone:US,CA", "phone:GB", "phone:FR", "phone:DE"


@click.command()
@click.option("--count", default=1000, show_default=True)
def main(count: int) -> None:
    dice = random.Random(0)
    click.echo(f"| | {' | '.join(RULES)} |\n{'| --- ' * (len(RULES) + 1)}|")
    seconds = dict.fromkeys(RULES, 0.0)
    for name, shape in SHAPES.items():
        numbers = [re.sub("#", lambda _: str(dice.randrange(10)), shape) for _ in range(count)]
        shares = []
        for rule in RULES:
            replacer, began = Replacer([rule]), time.process_time()
            found = [replacer.find({"prompt": f"It is {each} now.", "completion": "Yes"}) for each in numbers]
            seconds[rule] += time.process_time() - began
            shares.append(f"{sum(map(bool, found)) / count:.1%}")
        click.echo(f"| {name} | {' | '.join(shares)} |")
    each_us = (f"{1e6 * total / count / len(SHAPES):.0f}" for total in seconds.values())
    click.echo(f"| microseconds an example | {' | '.join(each_us)} |")


if __name__ == "__main__":
    main()
