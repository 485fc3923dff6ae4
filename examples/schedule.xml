<?xml version="1.0" encoding="UTF-8"?>
<schedule>
  <conference>
    <title>Harbor Days 2027</title>
    <time_zone_name>Europe/Berlin</time_zone_name>
  </conference>
  <day index="1" date="2027-05-08">
    <room name="East hall">
      <event id="1">
        <date>2027-05-08T10:00:00+02:00</date>
        <duration>00:45</duration>
        <title>Opening</title>
        <track>Keynotes</track>
        <persons><person id="1">Olga Lindqvist</person></persons>
      </event>
      <event id="2">
        <date>2027-05-08T11:00:00+02:00</date>
        <duration>00:50</duration>
        <title>Networks without a centre</title>
        <track>Networks</track>
        <persons><person id="2">Ana Souza</person></persons>
      </event>
    </room>
    <room name="West hall">
      <event id="3">
        <date>2027-05-08T10:30:00+02:00</date>
        <duration>01:30</duration>
        <title>Soldering café</title>
        <track>Workshops</track>
        <persons><person id="3">Ben Okafor</person></persons>
      </event>
    </room>
  </day>
  <day index="2" date="2027-05-09">
    <room name="East hall">
      <event id="4">
        <date>2027-05-09T16:00:00+02:00</date>
        <duration>00:30</duration>
        <title>Closing</title>
        <track>Keynotes</track>
        <persons><person id="1">Olga Lindqvist</person></persons>
      </event>
    </room>
  </day>
</schedule>
