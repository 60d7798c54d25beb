"""The words of Kestrel Freight. Where a table has keys, the key is the answer and the values are ways to say it."""


def _split(text: str) -> tuple[str, ...]:
    return tuple(text.split("|"))


NAMES = _split("Ann|Ben|Carl|Dan|Eve|Frank|Grace|Harry|Jack|Kate|Lee|Mary|Nick|Paul|Rose|Sam|Tom|Will")
PLACES = _split(
    "Mill Road|High Street|the market|the station|Park Lane|the school|the bank|King Street|the river|the church|"
    "Green Hill|the farm|the hotel|West End|the bridge|the castle"
)
DAYS = _split("Monday|Tuesday|Wednesday|Thursday|Friday|Saturday")
HOURS = _split("six|seven|eight|nine|ten|eleven")
MINUTES = _split("five|ten|fifteen|twenty|thirty|forty")
COLOURS = _split("red|blue|green|white|black|yellow|brown|grey")

OPENERS = _split("|||Hi, |Hello. |Morning all. |Note: |FYI |Quick one: |To the office: |Heads up, |Right, |Team, ")
SIGN_OFFS = _split("||| Thanks.| Cheers.| Over.| That is all.| Many thanks.| More later.| Out.")
SHORT_FORMS = {"minutes": "mins", "parcel": "pcl", "about": "abt", " and ": " & ", "with ": "w/ ", "please": "pls"}

PARCELS = _split("box|parcel|carton|crate|bag|tube|packet|case")
SPOTS = _split("on the belt|at the door|in the van|in the yard|on the top shelf|at the gate|in the cage|on the floor")
DAMAGE = {
    "crushed": _split("is squashed flat|has a dent in one corner|was run over|has caved in|is bent under a heavy load"),
    "wet": _split("is soaked through|was left in the rain|feels damp|has water marks|is dripping"),
    "torn": _split("is ripped open|has a long cut|has a hole in the side|is split at the seam|was caught on a nail"),
    "burnt": _split("smells of smoke|has black scorch marks|was too near the heater|has melted|caught fire"),
    "opened": _split("has a broken seal|was taped up again|has its lid off|has lost its tape|was tampered with"),
    "no label": _split("has no address|has a faded sticker|will not scan|has lost its tag|has a blank code"),
}
CONTENTS = {
    "deliver": _split("the goods look fine|nothing inside is harmed|all is well inside|the contents are safe"),
    "inspect": _split("something rattles|I cannot see inside|it feels too light|not sure about the goods"),
    "claim": _split("the goods are ruined|the item is in pieces|half of it is missing|it is beyond repair"),
}

DISPATCH_ASKS = _split("where are you?|any news?|how is it going?|all ok?|you have stopped.|what is the hold up?")
DISPATCH_REPLIES = _split("ok.|noted.|I will tell them.|drive safe.|got it.|keep me posted.")
DELAYS = {
    "traffic": _split("stuck in a long queue|the road is jammed|there was a crash ahead|cars are not moving"),
    "weather": _split("the snow is deep|thick fog here|the road is flooded|ice all over"),
    "a breakdown": _split("the engine died|I have a flat tyre|the van will not start|the battery is dead"),
    "a customer": _split("nobody answers the door|the man will not sign|a lady wants to check it|they cannot pay"),
    "loading": _split("the dock is full|the lift is slow|still filling the van|the goods are not ready"),
}

ROUTE_FACTS = {
    "first": _split("it starts at {}|the first stop is {}|begin at {}"),
    "last": _split("it ends at {}|the last stop is {}|finish at {}"),
    "driver": _split("{} drives|the driver is {}|{} has the keys"),
    "van": _split("take the {} van|the van is {}|use the {} truck"),
    "time": _split("leave at {}|set off by {}|the gate opens at {}"),
    "day": _split("it runs on {}|due on {}|booked for {}"),
}
ROUTE_QUESTIONS = {
    "first": _split("Where do I go first?|Where does it start?|What is the first stop?"),
    "last": _split("Where do I go last?|Where does it end?|What is the last stop?"),
    "driver": _split("Who is driving?|Whose route is it?|Who takes it?"),
    "van": _split("Which van is it?|What do I drive?|What colour is the van?"),
    "time": _split("When do I leave?|What time is it due out?|How early is it?"),
    "day": _split("Which day is it?|What day does it run?|On what day?"),
}
ROUTE_ANSWERS = {
    "first": "Start at {}.",
    "last": "End at {}.",
    "driver": "{} drives.",
    "van": "The {} one.",
    "time": "At {}.",
    "day": "On {}.",
}

VAN_FAULTS = {
    "brakes": _split("takes too long to stop|squeals when I slow down|has a soft pedal"),
    "lights": _split("is dark at the back|has a dead lamp|shows no turn signal"),
    "engine": _split("loses power uphill|blows blue smoke|is leaking oil"),
    "doors": _split("will not lock|has a loose handle|swings open at the side"),
    "wheels": _split("pulls to the left|shakes at speed|keeps losing air"),
}
URGENCY = {
    "now": _split("I will not drive it|it is not safe|I had to pull over"),
    "tonight": _split("it will last the shift|I can finish the round|it is getting worse"),
    "next week": _split("no hurry|it is only slight|it has been so for months"),
}

REQUESTS = {
    "redeliver": _split("I was out, please come again|can you try once more|I missed the driver, come back"),
    "collect": _split("I want to send it back|please pick up my return|come and take it away"),
    "hold": _split("keep it at the depot|I am away, store it|do not bring it yet, wait"),
    "cancel": _split("I no longer want it|stop my order|forget the visit"),
}
